"""Expected failures of feeds, lifecycle rules and garbage listings. docs/known-issues.md describes them."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_calls import build_put, call_api, require_success, run_batches

pytestmark = pytest.mark.xfail(reason="known issue", strict=False)


@contextlib.contextmanager
def repeat_in_threads(thread_count, function):
    is_stopped = threading.Event()

    def repeat_function():
        while not is_stopped.wait(0.005):
            function()

    for _ in range(thread_count):
        threading.Thread(target=repeat_function, daemon=True).start()
    try:
        yield
    finally:
        is_stopped.set()


def create_feed(cluster, bucket, retention_s, **settings):
    require_success(cluster, "create_bucket", bucket=bucket, change_retention_s=retention_s, **settings)
    return require_success(cluster, "list_partitions", bucket=bucket, max_count=1)["partitions"][0]


def test_scan_beside_idle_consumers_of_another_bucket(private_cluster):
    idle_partition, partition = (
        create_feed(private_cluster, bucket, 3600, stripe_count=1) for bucket in ("archive", "photos")
    )

    def wait_for_change():
        if "error" in call_api(private_cluster, "read_changes", partition=idle_partition, wait_ms=60_000):
            time.sleep(0.5)

    with repeat_in_threads(256, wait_for_change):
        time.sleep(5)
        responses = [call_api(private_cluster, "scan_objects", partition=partition) for _ in range(20)]
    assert [response for response in responses if "error" in response] == []


def test_keep_cursor_of_deleted_bucket_for_its_retention(private_cluster):
    partition = create_feed(private_cluster, "album", 86_400)
    require_success(private_cluster, "create_bucket", bucket="thumbnails", stripe_count=1024, change_retention_s=10)
    cursor = require_success(private_cluster, "read_changes", partition=partition)["cursor"]
    run_batches(private_cluster, "batch_put_objects", [build_put("album", key) for key in "abcde"])
    run_batches(private_cluster, "batch_delete_objects", [{"bucket": "album", "key": key} for key in "abcde"])
    require_success(private_cluster, "delete_bucket", bucket="album")
    run_batches(private_cluster, "batch_put_objects", [build_put("thumbnails", str(index)) for index in range(1000)])
    time.sleep(30)
    change_count = 0
    while (page := call_api(private_cluster, "read_changes", partition=partition, cursor=cursor)).get("changes"):
        change_count, cursor = change_count + len(page["changes"]), page["cursor"]
    assert (change_count, page["error"]["code"]) == (10, "no_such_bucket")


def test_expire_versions_of_relocated_keys_at_the_documented_rate(private_cluster):
    def build_locations(volume_id, index):
        return [{"volume_id": volume_id, "blob_id": f"{index:08x}"}]

    def put_versions(volume_id):
        puts = [build_put("photos", str(index), locations=build_locations(volume_id, index)) for index in range(5000)]
        return run_batches(private_cluster, "batch_put_objects", puts)

    require_success(private_cluster, "create_bucket", bucket="photos", versioning=True)
    relocations = [
        {"bucket": "photos", "key": str(index), "if_revision": put["version"], "locations": build_locations(2, index)}
        for index, put in enumerate(put_versions(1))
    ]
    run_batches(private_cluster, "batch_relocate_objects", relocations)
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(put_versions, range(3, 22)))
    require_success(private_cluster, "update_bucket", bucket="photos", lifecycle_rules=[{"noncurrent_after_s": 1}])
    # docs/api/lifecycle.md gives 7 s for as many versions.
    time.sleep(20)
    assert require_success(private_cluster, "get_usage", bucket="photos")["noncurrent_count"] == 0


def test_list_garbage_of_key_with_many_extents(private_cluster):
    def put_locations(locations):
        return require_success(private_cluster, "put_object", **build_put("videos", "clip", locations=locations))

    require_success(private_cluster, "create_bucket", bucket="videos", versioning=True, stripe_count=1)
    released_puts = [put_locations([{"volume_id": 1, "blob_id": blob_id}]) for blob_id in ("aa", "bb")]
    extents = [{"volume_id": 1, "blob_id": "aa", "offset": 2048 * index, "length": 1024} for index in range(21_000)]
    for start in range(0, len(extents), 7000):
        put_locations(extents[start : start + 7000])
    for put in released_puts:
        require_success(private_cluster, "delete_object", bucket="videos", key="clip", version=put["version"])
    time.sleep(2)
    blob_ids, page = set(), {"next_continuation_token": None}
    while "entries" not in page or page.get("next_continuation_token"):
        fields = {"bucket": "videos", "min_age_ms": 0, "continuation_token": page["next_continuation_token"]}
        page = require_success(private_cluster, "list_garbage", **fields)
        blob_ids |= {location["blob_id"] for entry in page["entries"] for location in entry["locations"]}
    assert blob_ids == {"aa", "bb"}
