"""The time limits of signatures."""

import base64
import hmac
import time
from email.utils import formatdate
from http.client import HTTPConnection

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from s3_fixtures import ACCESS_KEY_ID, SECRET_ACCESS_KEY, TIMEOUT_S

pytest_plugins = ["s3_fixtures"]

WEEK_S = 7 * 24 * 3600


@pytest.fixture
def bucket(gateway):
    name = gateway.create_bucket()
    gateway.s3.put_object(Bucket=name, Key="key", Body=b"content")
    return name


def check_deletion(gateway, bucket, path, headers, expected_status, expected_code):
    connection = HTTPConnection(gateway.url.removeprefix("http://"), timeout=TIMEOUT_S)
    connection.request("DELETE", path, headers=headers)
    response = connection.getresponse()
    assert response.status == expected_status
    assert expected_code in response.read().decode()
    assert gateway.s3.list_objects_v2(Bucket=bucket)["KeyCount"] == (0 if expected_status == 204 else 1)


@pytest.mark.parametrize(
    ("dates", "expected_status", "expected_code"),
    [
        ({"date": -800}, 204, ""),
        ({"date": -1000, "x-amz-date": 0}, 204, ""),
        ({"date": -1000}, 403, "RequestTimeTooSkewed"),
        ({"date": 1000}, 403, "RequestTimeTooSkewed"),
        ({"date": 0, "x-amz-date": -1000}, 403, "RequestTimeTooSkewed"),
        ({"date": "not a date"}, 403, "AccessDenied"),
    ],
)
def test_version_2_signature_needs_a_current_date(gateway, bucket, dates, expected_status, expected_code):
    """A number in `dates` is an offset from the current time, in seconds."""
    headers = {
        name: value if isinstance(value, str) else formatdate(time.time() + value, usegmt=True)
        for name, value in dates.items()
    }
    date_lines = f"\nx-amz-date:{headers['x-amz-date']}" if "x-amz-date" in headers else headers["date"]
    digest = hmac.digest(SECRET_ACCESS_KEY.encode(), f"DELETE\n\n\n{date_lines}\n/{bucket}/key".encode(), "sha1")
    headers["authorization"] = f"AWS {ACCESS_KEY_ID}:{base64.b64encode(digest).decode()}"
    check_deletion(gateway, bucket, f"/{bucket}/key", headers, expected_status, expected_code)


@pytest.mark.parametrize(
    ("lifetime_s", "expected_status", "expected_code"),
    [(WEEK_S, 204, ""), (WEEK_S + 1, 400, "AuthorizationQueryParametersError")],
)
def test_version_4_url_lasts_at_most_a_week(gateway, bucket, lifetime_s, expected_status, expected_code):
    request = AWSRequest("DELETE", f"{gateway.url}/{bucket}/key")
    S3SigV4QueryAuth(Credentials(ACCESS_KEY_ID, SECRET_ACCESS_KEY), "s3", "us-east-1", lifetime_s).add_auth(request)
    check_deletion(gateway, bucket, request.url.removeprefix(gateway.url), {}, expected_status, expected_code)
