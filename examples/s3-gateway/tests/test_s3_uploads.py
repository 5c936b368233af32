"""Multipart uploads, with boto3."""

import hashlib
import io
import random

from s3_fixtures import expect_error

pytest_plugins = ["s3_fixtures"]

# The default part size of boto3.
PART_BYTES = 8 << 20


def test_managed_upload_copy_and_download(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    body = random.Random(1).randbytes(2 * PART_BYTES + 1000)
    s3.upload_fileobj(io.BytesIO(body), bucket, "source", ExtraArgs={"ContentType": "video/mp4"})
    digests = b"".join(hashlib.md5(body[start:][:PART_BYTES]).digest() for start in range(0, len(body), PART_BYTES))
    expected_etag = f'"{hashlib.md5(digests).hexdigest()}-3"'
    assert s3.head_object(Bucket=bucket, Key="source")["ContentType"] == "video/mp4"
    first, last = PART_BYTES - 5, 2 * PART_BYTES + 5
    assert gateway.read_object(bucket, "source", Range=f"bytes={first}-{last}") == body[first : last + 1]
    s3.copy({"Bucket": bucket, "Key": "source"}, bucket, "copy")
    assert [entry["ETag"] for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]] == [expected_etag] * 2
    download = io.BytesIO()
    s3.download_fileobj(bucket, "copy", download)
    assert download.getvalue() == body


def test_completion_is_validated_and_conditional(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    upload = {"Bucket": bucket, "Key": "key"}
    etag = s3.put_object(**upload, Body=b"old")["ETag"]
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]}
        for number, body in [(1, b"one"), (2, b"unused"), (10_000, b"last")]
    ]
    pages = s3.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 2})
    assert list(pages.search("Parts[].{PartNumber: PartNumber, ETag: ETag}")) == parts
    del parts[1]
    with expect_error("InvalidArgument"):
        s3.upload_part(**upload, PartNumber=10_001)
    with expect_error("InvalidPartOrder"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts[::-1]})
    with expect_error("InvalidPart"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    with expect_error("PreconditionFailed"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, IfNoneMatch="*")
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, IfMatch=etag)
    with expect_error("NoSuchUpload"):
        s3.abort_multipart_upload(**upload)
    assert gateway.read_object(bucket, "key") == b"onelast"


def test_repeated_completion_returns_same_version(versioned_gateway):
    s3, upload = versioned_gateway.s3, {"Bucket": versioned_gateway.create_bucket(), "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}]
    completion = {**upload, "MultipartUpload": {"Parts": parts}, "IfNoneMatch": "*"}
    first, second = (s3.complete_multipart_upload(**completion)["VersionId"] for _ in range(2))
    assert first == second


def test_upload_of_key_that_xml_cannot_hold(gateway):
    s3, bucket = gateway.s3, gateway.create_bucket()
    for key in ["a\x01", "a\uffff"]:
        upload = {"Bucket": bucket, "Key": key}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        s3.upload_part(**upload, PartNumber=1, Body=b"part")
        parts = [{"PartNumber": 1, "ETag": part["ETag"]} for part in s3.list_parts(**upload)["Parts"]]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        assert gateway.read_object(bucket, key) == b"part"
