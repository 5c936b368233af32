"""The change feed against a running cluster."""

import uuid

import pytest

import zonemeta


def test_follow_changes_until_the_feed_is_turned_off(cluster):
    bucket = uuid.uuid4().hex
    with zonemeta.Client(cluster.http_addresses, timeout_s=100) as client:
        client.create_bucket(bucket, versioning=True, change_retention_s=3600)
        assert client.get_bucket(bucket).change_retention_s == 3600
        (partition,) = client.list_partitions(bucket=bucket, max_count=1)
        version = client.put_object(bucket, "key", size=1, checksum="00", locations=[]).version
        marker_version = client.delete_object(bucket, "key").version
        client.delete_object(bucket, "key", version=marker_version)
        changes = client.follow_changes(partition)
        put, delete, delete_version = next(changes), next(changes), next(changes)
        assert (put.type, put.version, put.record) == ("put", version, client.get_object(bucket, "key"))
        assert (delete.type, delete.version, delete.is_delete_marker) == ("delete", marker_version, True)
        assert (delete_version.type, delete_version.promoted_record) == ("delete_version", put.record)
        assert client.read_changes(partition, start_time=put.committed_at).changes == [put, delete, delete_version]
        client.update_bucket(bucket, change_retention_s=0)
        with pytest.raises(zonemeta.CursorExpired):
            next(changes)
