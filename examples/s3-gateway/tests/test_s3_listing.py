"""Paginated listings, with boto3, which requests URL-encoded keys."""

import pytest
from s3_fixtures import Gateway

pytest_plugins = ["s3_fixtures"]

KEYS = sorted(["a", "a b/1", "a b/2", "a+b/1", "a%2Fb", "b/1", "b/2/x", "b/2/y", "b/3", "c\x01<&>", "d::e", "é/1", "ü"])


def build_expected_entries(prefix, delimiter):
    entries = set()
    for key in KEYS:
        if key.startswith(prefix):
            index = key.find(delimiter, len(prefix)) if delimiter else -1
            entries.add(key if index < 0 else key[: index + len(delimiter)])
    return sorted(entries)


def list_pages(gateway, operation, page_size, **request):
    return list(gateway.s3.get_paginator(operation).paginate(**request, PaginationConfig={"PageSize": page_size}))


@pytest.fixture(scope="module")
def filled_bucket(gateway):
    bucket = gateway.create_bucket()
    for key in KEYS:
        gateway.s3.put_object(Bucket=bucket, Key=key)
    return bucket


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2", "list_object_versions"])
@pytest.mark.parametrize(("prefix", "delimiter"), [("", ""), ("", "/"), ("b/", "/"), ("a ", ""), ("", "::"), ("x", "")])
def test_pages_hold_each_entry_once_in_order(gateway, filled_bucket, operation, prefix, delimiter):
    for page_size in [1, 3, 5000]:
        entries = []
        for page in list_pages(gateway, operation, page_size, Bucket=filled_bucket, Prefix=prefix, Delimiter=delimiter):
            keys = [entry["Key"] for entry in page.get("Contents", page.get("Versions", []))]
            keys += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
            assert len(keys) <= page_size
            entries += sorted(keys)
        assert entries == build_expected_entries(prefix, delimiter)


def test_start_after_and_empty_page(gateway, filled_bucket):
    page = gateway.s3.list_objects_v2(Bucket=filled_bucket, StartAfter="d::e")
    assert [entry["Key"] for entry in page["Contents"]] == ["é/1", "ü"]
    page = gateway.s3.list_objects_v2(Bucket=filled_bucket, MaxKeys=0)
    assert (page["KeyCount"], page["IsTruncated"]) == (0, False)


def test_version_pages_resume_within_key(versioned_gateway):
    s3, bucket, expected = versioned_gateway.s3, versioned_gateway.create_bucket(), []
    for key in ["a b", "c"]:
        expected += reversed([(key, s3.put_object(Bucket=bucket, Key=key)["VersionId"]) for _ in range(3)])
    pages = list_pages(versioned_gateway, "list_object_versions", 2, Bucket=bucket)
    assert [(entry["Key"], entry["VersionId"]) for page in pages for entry in page["Versions"]] == expected


def test_upload_pages_resume_within_key(gateway):
    bucket = gateway.create_bucket()
    expected = [(key, gateway.s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"]) for key in "aaabb"]
    pages = list_pages(gateway, "list_multipart_uploads", 2, Bucket=bucket)
    assert [(entry["Key"], entry["UploadId"]) for page in pages for entry in page["Uploads"]] == expected


def test_version_1_listing_returns_prefix_with_slash(gateway: Gateway, filled_bucket: str) -> None:
    assert gateway.s3.list_objects(Bucket=filled_bucket, Prefix="b/")["Prefix"] == "b/"


def test_bucket_pages_follow_max_buckets(gateway: Gateway) -> None:
    for name in ["paged-1", "paged-2", "paged-3"]:
        gateway.s3.create_bucket(Bucket=name)
    pages = list_pages(gateway, "list_buckets", 2, Prefix="paged-")
    assert [[bucket["Name"] for bucket in page["Buckets"]] for page in pages] == [["paged-1", "paged-2"], ["paged-3"]]
