"""When the gateway keeps and deletes bytes."""

import base64
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from s3_fixtures import IMMEDIATE_COLLECTION, TIMEOUT_S, expect_error, run_gateway, wait_until

import zonemeta

pytest_plugins = ["s3_fixtures"]

UNKNOWN_OUTCOME_COUNT = 6


def read_blobs(gateway):
    return sorted(path.read_bytes() for path in gateway.list_blobs())


def test_rejected_write_leaves_no_blob(cluster, tmp_path):
    with run_gateway(cluster, tmp_path) as gateway:
        s3, target = gateway.create_client(attempt_count=1), {"Bucket": gateway.create_bucket(), "Key": "key"}
        gateway.s3.put_object(**target, Body=b"live")
        for code, options in [
            ("PreconditionFailed", {"IfNoneMatch": "*"}),
            ("PreconditionFailed", {"IfMatch": '"00"'}),
            ("BadDigest", {"ContentMD5": base64.b64encode(bytes(16)).decode()}),
            ("BadDigest", {"ChecksumCRC32": base64.b64encode(bytes(4)).decode()}),
            ("InvalidArgument", {"Metadata": {"name": "x" * 9000}}),
        ]:
            with expect_error(code):
                s3.put_object(**target, Body=b"rejected", **options)
        with expect_error("NoSuchUpload"):
            s3.upload_part(**target, UploadId="1", PartNumber=1, Body=b"rejected")
        assert read_blobs(gateway) == [b"live"]


def test_collector_deletes_only_released_blobs(cluster, tmp_path):
    with run_gateway(cluster, tmp_path) as gateway:
        s3, bucket, deleted_bucket = gateway.s3, gateway.create_bucket(), gateway.create_bucket()
        s3.put_object(Bucket=bucket, Key="key", Body=b"copied")
        s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/key")
        s3.put_object(Bucket=bucket, Key="key", Body=b"current")
        upload = {"Bucket": deleted_bucket, "Key": "upload"}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        for body in [b"replaced", b"aborted"]:
            s3.upload_part(**upload, PartNumber=1, Body=body)
        s3.abort_multipart_upload(**upload)
        s3.delete_bucket(Bucket=deleted_bucket)
        assert read_blobs(gateway) == [b"aborted", b"copied", b"copied", b"current", b"replaced"]
    with run_gateway(cluster, tmp_path, *IMMEDIATE_COLLECTION) as gateway:
        wait_until(lambda: len(gateway.list_blobs()) <= 2)
        assert [gateway.read_object(bucket, key) for key in ["copy", "key"]] == [b"copied", b"current"]


def test_collector_leaves_garbage_of_other_volume(cluster, tmp_path):
    with run_gateway(cluster, tmp_path / "first") as first:
        bucket = first.create_bucket()
        first.s3.put_object(Bucket=bucket, Key="key", Body=b"first")
    with run_gateway(cluster, tmp_path / "second", *IMMEDIATE_COLLECTION) as second:
        # The collection of the last blob starts after that of the earlier ones is acknowledged.
        for _ in range(2):
            second.s3.put_object(Bucket=bucket, Key="key", Body=b"second")
            second.s3.delete_object(Bucket=bucket, Key="key")
            wait_until(lambda: not second.list_blobs())
    with run_gateway(cluster, tmp_path / "first", *IMMEDIATE_COLLECTION) as first:
        wait_until(lambda: not first.list_blobs())


def put_during_pause(gateway, paused_nodes, bucket, key):
    """Returns the put's error or `None`."""
    s3, lookup_count = gateway.create_client(attempt_count=1), gateway.count_outcome_lookups()
    # Registers the bucket with the gateway, without which the put fails before its write is sent.
    gateway.s3.list_object_versions(Bucket=bucket)
    with ThreadPoolExecutor(1) as pool:
        try:
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            put = pool.submit(s3.put_object, Bucket=bucket, Key=key, Body=key.encode())
            wait_until(lambda: put.done() or gateway.count_outcome_lookups() > lookup_count)
        finally:
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGCONT)
        return put.exception()


def test_unknown_outcome_is_resolved(private_cluster, tmp_path):
    """A write usually commits after the pause if its leader kept running, and is fenced otherwise."""
    with run_gateway(private_cluster, tmp_path, timeout_ms=1000) as gateway:
        bucket, expected_keys = gateway.create_bucket(), []
        for index in range(50):
            key, paused_nodes = f"key-{index:02}", private_cluster.nodes.copy()
            del paused_nodes[index % 3]
            if error := put_during_pause(gateway, paused_nodes, bucket, key):
                assert error.response["Error"]["Code"] == "SlowDown"
            else:
                expected_keys.append(key)
            if gateway.count_outcome_lookups() >= UNKNOWN_OUTCOME_COUNT:
                break
        assert gateway.count_outcome_lookups() >= UNKNOWN_OUTCOME_COUNT
        assert [entry["Key"] for entry in gateway.s3.list_objects(Bucket=bucket).get("Contents", [])] == expected_keys
        assert read_blobs(gateway) == [key.encode() for key in expected_keys]
        print(f"{len(expected_keys)} of {index + 1} puts committed")


def test_collector_deletes_blob_only_after_its_last_range(cluster, tmp_path):
    client = zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S)
    with run_gateway(cluster, tmp_path, *IMMEDIATE_COLLECTION) as gateway:
        bucket = gateway.create_bucket()
        gateway.s3.put_object(Bucket=bucket, Key="key", Body=b"kept,released")
        gateway.s3.put_object(Bucket=bucket, Key="empty", Body=b"")
        [location] = client.get_object(bucket, "key").locations
        kept_range = zonemeta.Location(location.volume_id, location.blob_id, length=4)
        client.put_object(bucket, "key", size=4, checksum="00", locations=[kept_range])
        wait_until(lambda: not any(page.entries for page in client.paginate_garbage(bucket, min_age_ms=0)))
        assert read_blobs(gateway) == [b"", b"kept,released"]
        for key in ["key", "empty"]:
            gateway.s3.delete_object(Bucket=bucket, Key=key)
        wait_until(lambda: not gateway.list_blobs())


def test_record_of_another_bucket_neither_reads_nor_releases_a_blob(cluster, tmp_path):
    client = zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S)
    with run_gateway(cluster, tmp_path, *IMMEDIATE_COLLECTION) as gateway:
        s3, bucket, other_bucket = gateway.create_client(attempt_count=1), *(gateway.create_bucket() for _ in range(2))
        gateway.s3.put_object(Bucket=bucket, Key="key", Body=b"private")
        [location] = client.get_object(bucket, "key").locations
        client.put_object(other_bucket, "key", size=7, checksum="00", locations=[location])
        with expect_error("InternalError"):
            s3.get_object(Bucket=other_bucket, Key="key")
        # Release 0.4.0 created IDs without the bucket's hash.
        old_location = zonemeta.Location(location.volume_id, "ab" * 16, length=3)
        gateway.list_blobs()[0].with_name(old_location.blob_id).write_bytes(b"old")
        client.put_object(other_bucket, "key", size=3, checksum="00", locations=[old_location])
        assert gateway.read_object(other_bucket, "key") == b"old"
        gateway.s3.delete_object(Bucket=other_bucket, Key="key")
        wait_until(lambda: not any(page.entries for page in client.paginate_garbage(other_bucket, min_age_ms=0)))
        assert read_blobs(gateway) == [b"private"]
