"""Every operation against a running cluster."""

import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

import zonemeta
from zonemeta import Delete, Get, Location, Put

CONTENT = {"size": 5, "checksum": "00ff", "locations": [Location(1, "ab", length=5)]}


def connect_client(cluster):
    return zonemeta.Client(cluster.http_addresses, timeout_s=100)


@pytest.fixture
def client(cluster):
    with connect_client(cluster) as client:
        yield client


@pytest.fixture
def bucket(client):
    name = uuid.uuid4().hex
    client.create_bucket(name, stripe_count=2, versioning=True)
    return name


def test_buckets(client, bucket):
    assert client.get_bucket(bucket) in client.list_buckets()
    pages = list(client.paginate_buckets(max_buckets=1))
    assert [entry for page in pages for entry in page.buckets] == client.list_buckets()
    assert len(client.get_status().nodes) == 3
    client.delete_bucket(bucket)
    with pytest.raises(zonemeta.NoSuchBucket):
        client.get_bucket(bucket)


def test_update_bucket(client):
    bucket = uuid.uuid4().hex
    client.create_bucket(bucket)
    assert not client.update_bucket(bucket).versioning
    assert client.update_bucket(bucket, versioning=True).versioning
    with pytest.raises(zonemeta.Error, match="not off"):
        client.update_bucket(bucket, versioning=False)


def test_edits_and_purges(client, bucket):
    version = client.put_object(bucket, "key", **CONTENT, metadata={"a": "1"}).version
    updated = client.update_metadata(bucket, "key", set={"b": "2"}, if_revision=version)
    assert updated.version == version < updated.revision
    updates = [zonemeta.UpdateMetadata(bucket, key, remove=["a"]) for key in ["key", "absent"]]
    updated, error = client.batch_update_metadata(updates)
    assert isinstance(error, zonemeta.NoSuchKey)
    assert client.get_object(bucket, "key").metadata == {"b": "2"}
    with pytest.raises(zonemeta.PreconditionFailed):
        client.put_object(bucket, "key", **CONTENT, if_revision=version)
    marker = client.delete_object(bucket, "key", if_revision=updated.revision).version
    with pytest.raises(zonemeta.PreconditionFailed):
        client.delete_object(bucket, "key", version=version, if_latest_version=version)
    client.delete_object(bucket, "key", version=version, if_latest_version=marker)


def test_objects_versions_and_garbage(client, bucket):
    key = "猫/\n.jpg"
    written = client.put_object(bucket, key, **CONTENT, metadata={"type": "jpeg"}, if_absent=True)
    assert client.get_outcome(written.request_id) == zonemeta.Outcome("committed", written.version, written.version)
    assert client.get_outcome(zonemeta.generate_request_id(bucket, key)).outcome == "not_committed"
    record = client.get_object(bucket, key)
    assert (record.key, record.locations, record.metadata) == (key, CONTENT["locations"], {"type": "jpeg"})
    with pytest.raises(zonemeta.PreconditionFailed):
        client.put_object(bucket, key, **CONTENT, if_absent=True)

    client.relocate_object(bucket, key, if_revision=record.revision, locations=[Location(2, "cd")])
    [entry] = [entry for page in client.paginate_garbage(bucket, min_age_ms=0) for entry in page.entries]
    assert entry.locations == CONTENT["locations"]
    client.acknowledge_garbage(bucket, [entry.garbage_id])
    assert not any(page.entries for page in client.paginate_garbage(bucket, min_age_ms=0))

    client.delete_object(bucket, key, if_version=written.version)
    with pytest.raises(zonemeta.NoSuchKey):
        client.get_object(bucket, key)
    assert client.get_object(bucket, key, version=written.version).modified_at == record.modified_at
    pages = client.paginate_versions(bucket, max_keys=1, include_content=True)
    assert [version.is_delete_marker for page in pages for version in page.versions] == [True, False]


def test_invalid_key_fails_only_its_own_request(client, bucket):
    results = client.batch_put_objects(Put(bucket, key, **CONTENT) for key in ("a", "k" * 1025, "", "b"))
    codes = [getattr(result, "code", None) for result in results]
    assert codes == [None, "invalid_argument", "invalid_argument", None]


def test_batches_and_pagination(client, bucket):
    keys = [f"{number % 3}/{number:03}" for number in range(100)]
    results = client.batch_put_objects(Put(bucket, key, **CONTENT) for key in keys)
    assert all(isinstance(result, zonemeta.Written) for result in results)
    pages = client.paginate_objects(bucket, max_keys=7)
    assert [entry.key for page in pages for entry in page.objects] == sorted(keys)
    pages = client.paginate_objects(bucket, delimiter="/", start_after="1", max_keys=1)
    assert [prefix for page in pages for prefix in page.common_prefixes] == ["1/", "2/"]
    client.batch_delete_objects([Delete(bucket, keys[0])])
    deleted, present = client.batch_get_objects(Get(bucket, key) for key in keys[:2])
    assert isinstance(deleted, zonemeta.NoSuchKey) and present.version == results[1].version
    assert client.batch_get_objects([]) == []


def test_multipart_upload(client, bucket):
    upload_id = client.create_upload(bucket, "video").upload_id
    for part_number in range(1, 6):
        client.put_part(bucket, "video", upload_id, part_number, **CONTENT)
    assert [upload.upload_id for page in client.paginate_uploads(bucket) for upload in page.uploads] == [upload_id]
    parts = [part for page in client.paginate_parts(bucket, "video", upload_id, max_parts=2) for part in page.parts]
    client.complete_upload(bucket, "video", upload_id, parts=parts, checksum="01")
    assert client.get_object(bucket, "video").size == 25
    with pytest.raises(zonemeta.Error, match="no_such_upload"):
        client.abort_upload(bucket, "video", upload_id)


def test_apply_each_write_once_while_a_zone_is_killed(private_cluster):
    numbers = itertools.count()

    def put_version(_):
        if next(numbers) == 100:
            private_cluster.kill_zone("a")
        return client.put_object("photos", "key", **CONTENT).version

    with connect_client(private_cluster) as client, ThreadPoolExecutor(8) as pool:
        client.create_bucket("photos", versioning=True)
        versions = sorted(pool.map(put_version, range(400)), reverse=True)
        assert [entry.version for page in client.paginate_versions("photos") for entry in page.versions] == versions


def test_garbage_hold(client: zonemeta.Client, bucket: str) -> None:
    client.put_object(bucket, "key", size=1, checksum="00", locations=[Location(1, "a1")])
    hold = client.create_garbage_hold(bucket, duration_s=600, buckets=[bucket])
    client.delete_object(bucket, "key")
    assert not any(page.entries for page in client.paginate_garbage(bucket, min_age_ms=0))
    assert client.renew_garbage_hold(hold.hold_id, is_final=True) in client.list_garbage_holds().holds
    client.release_garbage_hold(hold.hold_id, accept_data_loss=True)
    with pytest.raises(zonemeta.PreconditionFailed, match="was released"):
        client.renew_garbage_hold(hold.hold_id)
