"""Usage and quotas."""

import time
import uuid

import pytest

import zonemeta


def put_until_rejected(client, bucket):
    deadline = time.monotonic() + 100
    while time.monotonic() < deadline:
        client.put_object(bucket, f"b/{uuid.uuid4()}", size=1, checksum="00", locations=[])


def test_report_usage_and_enforce_quota(cluster):
    with zonemeta.Client(cluster.http_addresses, timeout_s=100) as client:
        bucket = uuid.uuid4().hex
        client.create_bucket(bucket, versioning=True, quota=zonemeta.Quota(max_objects=5))
        for size in (3, 4):
            client.put_object(bucket, "a/1", size=size, checksum="00", locations=[])
        usage = client.get_usage(bucket)
        assert (usage.object_count, usage.object_bytes, usage.noncurrent_count, usage.noncurrent_bytes) == (1, 4, 1, 3)
        with pytest.raises(zonemeta.QuotaExceeded, match="max_objects is 5"):
            put_until_rejected(client, bucket)
        assert client.get_usage(bucket, prefix="a/") == usage
