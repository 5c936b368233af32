"""Buckets, objects, conditions, versions and authentication, with boto3."""

import contextlib
import hashlib
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import botocore
import pytest
from botocore.awsrequest import AWSRequest
from botocore.exceptions import ClientError
from s3_fixtures import GATEWAY_ENVIRONMENT, PROGRAM, TIMEOUT_S, Gateway, expect_error

pytest_plugins = ["s3_fixtures"]


def test_bucket_lifecycle(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    assert [entry["Name"] for entry in s3.list_buckets(Prefix=bucket)["Buckets"]] == [bucket]
    with expect_error("BucketAlreadyOwnedByYou"):
        s3.create_bucket(Bucket=bucket)
    s3.put_object(Bucket=bucket, Key="key")
    assert gateway.read_object(bucket, "key") == b""
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    s3.delete_object(Bucket=bucket, Key="key")
    with expect_error("NoSuchKey"):
        gateway.read_object(bucket, "key")
    s3.delete_bucket(Bucket=bucket)
    with expect_error("404"):
        s3.head_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        s3.put_object(Bucket=bucket, Key="key")


def test_metadata_and_ranges(gateway):
    s3, bucket, body = gateway.s3, gateway.create_bucket(), b"0123456789"
    target = {"Bucket": bucket, "Key": "key"}
    headers = {"ContentType": "text/plain", "CacheControl": "no-cache", "Metadata": {"color": "blue"}}
    written = s3.put_object(**target, **headers, Body=body)
    assert written["ETag"] == f'"{hashlib.md5(body).hexdigest()}"' and "VersionId" not in written
    expected = {**headers, "ETag": written["ETag"], "ContentLength": 10}
    for response in [s3.head_object(**target), s3.get_object(**target)]:
        assert {name: response[name] for name in expected} == expected
    assert s3.get_object(**target, ResponseContentType="text/csv")["ContentType"] == "text/csv"
    for byte_range, expected_body in {"2-4": b"234", "7-": b"789", "-2": b"89", "8-99": b"89"}.items():
        assert gateway.read_object(bucket, "key", Range=f"bytes={byte_range}") == expected_body
    partial = s3.get_object(**target, Range="bytes=2-4")
    assert (partial["ResponseMetadata"]["HTTPStatusCode"], partial["ContentRange"]) == (206, "bytes 2-4/10")
    with expect_error("InvalidRange"):
        s3.get_object(**target, Range="bytes=10-")


def test_keys_are_not_paths(gateway):
    bucket, keys = gateway.create_bucket(), ["../key", "a/../key", "key", "/key", "key/", "a//b", "k" * 1024]
    for key in keys:
        gateway.s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
    assert [gateway.read_object(bucket, key).decode() for key in keys] == keys
    assert not list(gateway.directory.rglob("key"))


def test_copy_keeps_or_replaces_metadata(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    s3.put_object(Bucket=bucket, Key="a b+c", Body=b"body", Metadata={"origin": "source"})
    copy = {"Bucket": bucket, "Key": "copy", "CopySource": {"Bucket": bucket, "Key": "a b+c"}}
    for directive, expected in [("COPY", "source"), ("REPLACE", "request")]:
        s3.copy_object(**copy, MetadataDirective=directive, Metadata={"origin": "request"})
        response = s3.get_object(Bucket=bucket, Key="copy")
        assert (response["Body"].read(), response["Metadata"]) == (b"body", {"origin": expected})
    for condition in [{"CopySourceIfMatch": '"00"'}, {"IfNoneMatch": "*"}]:
        with expect_error("PreconditionFailed"):
            s3.copy_object(**copy, **condition)


def test_bulk_delete_reports_each_key(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    for key in "abc":
        s3.put_object(Bucket=bucket, Key=key)
    objects = [{"Key": "a"}, {"Key": "absent"}, {"Key": "b", "ETag": '"00"'}]
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert [entry["Key"] for entry in response["Deleted"]] == ["a", "absent"]
    assert [(entry["Key"], entry["Code"]) for entry in response["Errors"]] == [("b", "PreconditionFailed")]
    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]] == ["b", "c"]


def test_conditions(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    target = {"Bucket": bucket, "Key": "key"}
    with expect_error("NoSuchKey"):
        s3.put_object(**target, IfMatch='"00"')
    old_etag = s3.put_object(**target, Body=b"old", IfNoneMatch="*")["ETag"]
    etag = s3.put_object(**target, Body=b"new", IfMatch=old_etag)["ETag"]
    with expect_error("PreconditionFailed"):
        s3.put_object(**target, IfNoneMatch="*")
    for operation in [s3.put_object, s3.get_object, s3.delete_object]:
        with expect_error("PreconditionFailed"):
            operation(**target, IfMatch=old_etag)
    for condition in [{"IfNoneMatch": etag}, {"IfModifiedSince": s3.head_object(**target)["LastModified"]}]:
        with expect_error("304"):
            s3.get_object(**target, **condition)
    assert gateway.read_object(bucket, "key", IfMatch=etag) == b"new"
    s3.delete_object(**target, IfMatch=etag)
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_concurrent_compare_and_swap_loses_no_update(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    s3.put_object(Bucket=bucket, Key="counter", Body=b"0")

    def increment_counter(_):
        while True:
            current = s3.get_object(Bucket=bucket, Key="counter")
            body = str(int(current["Body"].read()) + 1).encode()
            try:
                return s3.put_object(Bucket=bucket, Key="counter", Body=body, IfMatch=current["ETag"])
            except ClientError as error:
                assert error.response["Error"]["Code"] in ("PreconditionFailed", "ConditionalRequestConflict")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(increment_counter, range(40)))
    assert gateway.read_object(bucket, "counter") == b"40"


def test_versions_and_delete_markers(versioned_gateway):
    gateway = versioned_gateway
    s3, bucket = gateway.s3, gateway.create_bucket()
    target = {"Bucket": bucket, "Key": "key"}
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    assert s3.get_bucket_versioning(Bucket=bucket)["Status"] == "Enabled"
    first, second = (s3.put_object(**target, Body=body)["VersionId"] for body in [b"first", b"second"])
    marker = s3.delete_object(**target)
    assert marker["DeleteMarker"]
    with expect_error("NoSuchKey"):
        s3.get_object(**target)
    assert gateway.read_object(bucket, "key", VersionId=first) == b"first"
    listing = s3.list_object_versions(Bucket=bucket)
    entries = [(entry["VersionId"], entry["IsLatest"]) for entry in listing["DeleteMarkers"] + listing["Versions"]]
    assert entries == [(marker["VersionId"], True), (second, False), (first, False)]
    for version_id, expected in [("null", None), (marker["VersionId"], second), (second, first)]:
        s3.delete_object(**target, VersionId=version_id)
        assert expected is None or s3.head_object(**target)["VersionId"] == expected
        with expect_error("NoSuchVersion"):
            s3.get_object(**target, VersionId=version_id)


def test_turn_versioning_on_but_not_off(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    for status in ["Suspended", "Enabled"]:
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})
        s3.put_object(Bucket=bucket, Key="key", Body=status.encode())
    for status, code in [("Suspended", "NotImplemented"), ("Other", "MalformedXML")]:
        with expect_error(code):
            s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})
    assert s3.get_bucket_versioning(Bucket=bucket)["Status"] == "Enabled"
    versions = s3.list_object_versions(Bucket=bucket)["Versions"]
    bodies = [gateway.read_object(bucket, "key", VersionId=entry["VersionId"]) for entry in versions]
    assert bodies == [b"Enabled", b"Suspended"]


def test_null_version_of_unversioned_bucket(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    s3.put_object(Bucket=bucket, Key="key")
    assert [entry["VersionId"] for entry in s3.list_object_versions(Bucket=bucket)["Versions"]] == ["null"]
    s3.delete_object(Bucket=bucket, Key="key", VersionId="null")
    assert "Versions" not in s3.list_object_versions(Bucket=bucket)


@pytest.mark.parametrize("is_versioned", [False, True])
def test_versioning_follows_recreation_by_another_process(gateway, versioned_gateway, is_versioned):
    first, second = (gateway, versioned_gateway) if is_versioned else (versioned_gateway, gateway)
    s3, bucket = first.s3, first.create_bucket()
    s3.list_object_versions(Bucket=bucket)
    second.s3.delete_bucket(Bucket=bucket)
    second.s3.create_bucket(Bucket=bucket)
    version_id = s3.put_object(Bucket=bucket, Key="key").get("VersionId", "null")
    assert (version_id != "null") == is_versioned
    assert s3.list_object_versions(Bucket=bucket)["Versions"][0]["VersionId"] == version_id
    s3.delete_object(Bucket=bucket, Key="key", VersionId="null")
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == int(is_versioned)


@pytest.mark.parametrize("option", [{"ServerSideEncryption": "AES256"}, {"ACL": "public-read"}, {"Tagging": "a=b"}])
def test_unsupported_feature_is_rejected(gateway, option):
    with expect_error("NotImplemented"):
        gateway.s3.put_object(Bucket=gateway.create_bucket(), Key="key", **option)


def test_requests_need_credentials(gateway):
    with expect_error("SignatureDoesNotMatch"):
        gateway.create_client(secret="incorrect").list_buckets()
    with expect_error("AccessDenied"):
        gateway.create_client(signature_version=botocore.UNSIGNED).list_buckets()


@pytest.mark.parametrize(
    ("address", "expected"),
    [("0.0.0.0:0", "expected a loopback address"), ("127.0.0.1:0", "SECRET_ACCESS_KEY is not set")],
)
def test_unsafe_configuration_is_rejected(cluster, tmp_path, address, expected):
    # The empty secret keeps the gateway from listening even if the check of the address fails.
    command = [PROGRAM, "--data-dir", tmp_path, "--listen", address, "--endpoint", cluster.addresses[0]]
    environment = {**GATEWAY_ENVIRONMENT, "ZONEMETA_S3_SECRET_ACCESS_KEY": ""}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert result.returncode == 1 and expected in result.stderr


def test_head_overrides_response_headers(gateway: Gateway) -> None:
    target = {"Bucket": gateway.create_bucket(), "Key": "key"}
    gateway.s3.put_object(**target, ContentType="text/plain", ContentLanguage="fr", Metadata={"color": "blue"})
    overrides = {
        "ResponseCacheControl": "no-store",
        "ResponseContentDisposition": "attachment",
        "ResponseContentEncoding": "identity",
        "ResponseContentLanguage": "de",
        "ResponseContentType": "text/csv",
        "ResponseExpires": "Wed, 21 Oct 2015 07:28:00 GMT",
    }
    expected = {re.sub("(?<=.)(?=[A-Z])", "-", name[8:]).lower(): value for name, value in overrides.items()}
    expected["x-amz-meta-color"] = "blue"
    for send in [gateway.s3.get_object, gateway.s3.head_object]:
        headers = send(**target, **overrides)["ResponseMetadata"]["HTTPHeaders"]
        assert {name: headers.get(name) for name in expected} == expected


def test_version_2_signature_must_cover_the_path_as_sent(gateway: Gateway) -> None:
    """botocore signs `/BUCKET/`, but sends `/BUCKET`."""
    s3, bucket = gateway.create_client(signature_version="s3"), gateway.create_bucket()
    s3.put_object(Bucket=bucket, Key="key")
    with expect_error("SignatureDoesNotMatch"):
        s3.create_bucket(Bucket=f"{bucket}-new")

    def append_slash(request: AWSRequest, **_: object) -> None:
        request.url += "/"

    s3.meta.events.register("before-sign.s3.CreateBucket", append_slash)
    with contextlib.suppress(s3.exceptions.BucketAlreadyOwnedByYou):
        s3.create_bucket(Bucket=f"{bucket}-new")
    gateway.s3.head_bucket(Bucket=f"{bucket}-new")


def test_not_modified_response_has_etag(gateway: Gateway) -> None:
    bucket = gateway.create_bucket()
    etag = gateway.s3.put_object(Bucket=bucket, Key="key", Body=b"1")["ETag"]
    with pytest.raises(gateway.s3.exceptions.ClientError) as raised:
        gateway.s3.get_object(Bucket=bucket, Key="key", IfNoneMatch=etag)
    response = raised.value.response["ResponseMetadata"]
    assert (response["HTTPStatusCode"], response["HTTPHeaders"]["etag"]) == (304, etag)


def test_get_returns_bytes_of_non_ascii_metadata(gateway: Gateway) -> None:
    def add_header(params: dict, **_: object) -> None:
        params["headers"]["x-amz-meta-name"] = "café"

    bucket = gateway.create_bucket()
    # boto3 refuses such a value in `Metadata`.
    gateway.s3.meta.events.register("before-call.s3.PutObject", add_header)
    gateway.s3.put_object(Bucket=bucket, Key="key")
    gateway.s3.meta.events.unregister("before-call.s3.PutObject", add_header)
    assert gateway.s3.get_object(Bucket=bucket, Key="key")["Metadata"]["name"].encode("latin-1") == "café".encode()


def test_bulk_delete_with_wildcard_etag_requires_existing_key(gateway: Gateway) -> None:
    bucket = gateway.create_bucket()
    gateway.s3.put_object(Bucket=bucket, Key="present", Body=b"data")
    objects = [{"Key": key, "ETag": "*"} for key in ["present", "absent"]]
    result = gateway.s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert [(error["Key"], error["Code"]) for error in result["Errors"]] == [("absent", "NoSuchKey")]
    assert gateway.s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_delete_of_marker_by_version_reports_delete_marker(versioned_gateway: Gateway) -> None:
    bucket = versioned_gateway.create_bucket()
    version_id = versioned_gateway.s3.delete_object(Bucket=bucket, Key="key").get("VersionId")
    assert versioned_gateway.s3.delete_object(Bucket=bucket, Key="key", VersionId=version_id)["DeleteMarker"]
    version_id = versioned_gateway.s3.put_object(Bucket=bucket, Key="key")["VersionId"]
    assert "DeleteMarker" not in versioned_gateway.s3.delete_object(Bucket=bucket, Key="key", VersionId=version_id)


def test_get_of_marker_reports_delete_marker(versioned_gateway: Gateway) -> None:
    s3, bucket = versioned_gateway.s3, versioned_gateway.create_bucket()
    older_id, latest_id = (s3.delete_object(Bucket=bucket, Key="key")["VersionId"] for _ in range(2))
    for arguments, expected in [
        ({"Key": "key"}, (404, "true", latest_id)),
        ({"Key": "key", "VersionId": older_id}, (405, "true", older_id)),
        ({"Key": "absent"}, (404, None, None)),
    ]:
        for read_object in (s3.get_object, s3.head_object):
            with pytest.raises(s3.exceptions.ClientError) as raised:
                read_object(Bucket=bucket, **arguments)
            metadata = raised.value.response["ResponseMetadata"]
            values = map(metadata["HTTPHeaders"].get, ["x-amz-delete-marker", "x-amz-version-id"])
            assert (metadata["HTTPStatusCode"], *values) == expected
