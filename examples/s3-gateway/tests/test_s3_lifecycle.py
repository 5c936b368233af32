"""Lifecycle configurations, with boto3."""

import pytest
from s3_fixtures import expect_error

pytest_plugins = ["s3_fixtures"]

RULE = {"ID": "logs", "Filter": {"Prefix": "logs/"}, "Status": "Enabled", "Expiration": {"Days": 30}}


def test_put_get_and_delete_configuration(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    other_rule = {
        "Filter": {"Prefix": ""},
        "Status": "Disabled",
        "NoncurrentVersionExpiration": {"NoncurrentDays": 7},
        "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 2},
    }
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [RULE, other_rule]})
    assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == [RULE, other_rule]
    s3.delete_bucket_lifecycle(Bucket=bucket)
    with expect_error("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=bucket)


@pytest.mark.parametrize(
    ("fields", "code"),
    [
        ({"Filter": {"Tag": {"Key": "a", "Value": "b"}}}, "NotImplemented"),
        ({"Filter": {"ObjectSizeGreaterThan": 5}}, "NotImplemented"),
        ({"Filter": {"And": {"Prefix": "a", "ObjectSizeLessThan": 5}}}, "NotImplemented"),
        ({"Expiration": {"Date": "2030-01-01T00:00:00Z"}}, "NotImplemented"),
        ({"NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 2}}, "NotImplemented"),
        ({"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}, "NotImplemented"),
        ({"Expiration": {"Days": 0}}, "InvalidArgument"),
        ({"Expiration": {"Days": 1 << 30}}, "InvalidArgument"),
        ({"Status": "enabled"}, "MalformedXML"),
    ],
)
def test_refuse_rule_and_keep_configuration(gateway, fields, code):
    s3, bucket = gateway.s3, gateway.create_bucket()
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [RULE]})
    with expect_error(code):
        s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [RULE | fields]})
    assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == [RULE]
