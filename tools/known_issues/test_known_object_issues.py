"""Expected failures of feeds, lifecycle rules and garbage listings. docs/known-issues.md describes them."""

import contextlib
import threading
import time

import pytest
from api_calls import call_api, require_success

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
