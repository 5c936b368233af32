"""Scans, garbage collection and the evacuation of a volume, by partition."""

import uuid
from datetime import UTC, datetime, timedelta

import pytest

import zonemeta
from zonemeta import Delete, Location, Put, Relocate


@pytest.fixture
def client(cluster):
    with zonemeta.Client(cluster.http_addresses, timeout_s=100) as client:
        yield client


def collect_entries(partitions, paginate, *arguments, **options):
    pages = (page for partition in partitions for page in paginate(partition, *arguments, **options))
    return [entry for page in pages for entry in page.entries]


def list_garbage(client, partitions):
    return collect_entries(partitions, lambda partition: client.paginate_garbage(partition=partition, min_age_ms=0))


def put_objects(client, bucket, keys, volume_id):
    client.batch_put_objects(Put(bucket, key, 1, "00", [Location(volume_id, key.encode().hex())]) for key in keys)


def test_evacuate_volume(client):
    buckets, keys = sorted(uuid.uuid4().hex for _ in range(2)), [f"key-{index:02}" for index in range(50)]
    for bucket in buckets:
        client.create_bucket(bucket)
        put_objects(client, bucket, keys[:20], 7001)
        put_objects(client, bucket, keys[20:], 7002)
    entries = collect_entries(client.list_partitions(buckets[0], max_count=3), client.scan_objects)
    assert sorted(entry.key for entry in entries if entry.is_latest) == keys

    partitions = client.list_partitions(max_count=4)
    entries = collect_entries(partitions, client.scan_objects, volume_ids=[7001])
    assert sorted((entry.bucket, entry.key) for entry in entries) == [
        (name, key) for name in buckets for key in keys[:20]
    ]
    relocations = [Relocate(entry.bucket, entry.key, entry.revision, [Location(7003, "00")]) for entry in entries]
    assert [result.version for result in client.batch_relocate_objects(relocations)] == [
        entry.version for entry in entries
    ]

    with pytest.raises(zonemeta.Error, match="sealed_at"):
        collect_entries(partitions, client.find_volume_references, [7001], sealed_at=datetime.now(UTC))
    sealed_at = datetime.now(UTC) - timedelta(days=1)
    references = collect_entries(partitions, client.find_volume_references, [7001], sealed_at=sealed_at)
    assert [entry.is_garbage for entry in references] == [True] * 40
    garbage = list_garbage(client, partitions)
    for bucket in buckets:
        client.acknowledge_garbage(bucket, [entry.garbage_id for entry in garbage if entry.bucket == bucket])
    assert collect_entries(partitions, client.find_volume_references, [7001], sealed_at=sealed_at) == []


def test_find_volume_references_in_every_bucket_of_a_name(client):
    bucket, sealed_at, partition_lists = uuid.uuid4().hex, datetime.now(UTC) - timedelta(days=1), []
    for stripe_count in [4, 1, 16]:
        client.create_bucket(bucket, stripe_count=stripe_count)
        partition_lists.append(client.list_partitions(bucket, max_count=4))
        keys = [f"{stripe_count}/{index}" for index in range(20)]
        put_objects(client, bucket, keys, 7002)
        if stripe_count < 16:
            client.batch_delete_objects(Delete(bucket, key) for key in keys)
            client.delete_bucket(bucket)
    for partitions in partition_lists:
        references = collect_entries(partitions, client.find_volume_references, [7002], sealed_at=sealed_at)
        assert sorted(entry.is_garbage for entry in references) == [False] * 20 + [True] * 40


def test_filter_garbage_of_deleted_bucket(client):
    client.create_bucket(bucket := uuid.uuid4().hex, stripe_count=4)
    old_partitions = client.list_partitions(bucket, max_count=4)
    put_objects(client, bucket, ["deleted", "restored"], 1)
    client.batch_delete_objects(Delete(bucket, key) for key in ["deleted", "restored"])
    client.delete_bucket(bucket)
    client.create_bucket(bucket, stripe_count=1)
    put_objects(client, bucket, ["new", "restored"], 1)
    client.delete_object(bucket, "new")
    for partitions in [
        old_partitions,
        client.list_partitions(bucket, max_count=4),
        client.list_partitions(max_count=2),
    ]:
        assert sorted(entry.key for entry in list_garbage(client, partitions) if entry.bucket == bucket) == [
            "deleted",
            "new",
        ]
    with pytest.raises(zonemeta.NoSuchBucket):
        collect_entries(old_partitions, client.scan_objects)


@pytest.fixture
def single_node_client(cluster):
    """After the first request, the node's front end has the map."""
    with zonemeta.Client(cluster.http_addresses[:1], timeout_s=100) as client:
        yield client


def test_refuse_invalid_arguments(single_node_client):
    client = single_node_client
    first, second = client.list_partitions(max_count=2)
    token = next(client.scan_objects(first)).next_continuation_token
    for pages, parameter in [
        (client.scan_objects(first[:-1]), "partition is"),
        (client.scan_objects(second, continuation_token=token), "continuation_token is"),
        (client.scan_objects(first, volume_ids=[]), "volume_ids count"),
        (client.scan_objects(first, volume_ids=list(range(10_001))), "volume_ids count"),
        (client.paginate_garbage("photos", partition=first), "both set"),
        (client.paginate_garbage(partition=first[:-1]), "partition is"),
        (client.paginate_garbage(), "both missing"),
    ]:
        with pytest.raises(zonemeta.Error, match=parameter):
            next(pages)
