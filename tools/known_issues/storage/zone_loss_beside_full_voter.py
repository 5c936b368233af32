"""A node of six has missed more than its disk holds, and another zone is lost after its repair. Puts must resume.

Needs root, to mount a tmpfs. --control gives the node enough space. --early loses the zone 5 s after the node's return.
"""

import collections
import sys
import time

from local_cluster import Cluster, build_put, format_key, load_records, run_main

SMALL_ID, LOST_IDS, ENTRY_ID = 3, (1, 4), 2
RECORD_COUNT, METADATA_BYTES = 60_000, 4000
REPAIR_TIMEOUT_S, FAILOVER_TIMEOUT_S = 90, 10


def probe_shards(cluster, duration_s, awaited_id=None):
    """Returns the error codes of puts to all shards by second. Stops once `awaited_id` is ready and none has failed for 5 s."""
    errors, start_time = collections.defaultdict(collections.Counter), time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < duration_s:
        requests = [build_put("photos", f"probe{index}", 1, 8) for index in range(200)]
        status, body = cluster.call(ENTRY_ID, "batch_put_objects", requests=requests)
        for result in body["results"] if status == 200 else [body]:
            if "error" in result:
                errors[int(elapsed_s)][result["error"]["code"]] += 1
        if awaited_id and elapsed_s > max(errors, default=0) + 5 and cluster.is_ready(awaited_id):
            break
        time.sleep(0.25)
    return {second: dict(codes) for second, codes in errors.items()}


def main(is_control):
    with Cluster(6) as cluster:
        cluster.mount_tmpfs(SMALL_ID, 1024 if is_control else 64)
        cluster.start_nodes()
        cluster.create_bucket("photos", stripe_count=256)
        cluster.kill_node(SMALL_ID)
        load_records(cluster, "photos", range(RECORD_COUNT), METADATA_BYTES)
        cluster.start_node(SMALL_ID)
        errors_before = probe_shards(cluster, 5 if "--early" in sys.argv else REPAIR_TIMEOUT_S, SMALL_ID)
        is_ready = cluster.is_ready(SMALL_ID)
        for node_id in LOST_IDS:
            cluster.kill_node(node_id)
        errors_after = probe_shards(cluster, 2 * FAILOVER_TIMEOUT_S)
        read_size = lambda n: cluster.call(ENTRY_ID, "get_object", bucket="photos", key=format_key(n))[1].get("size")
        wrong_count = sum(read_size(number) != number for number in range(0, RECORD_COUNT, 100))
        return max(errors_after, default=0) < FAILOVER_TIMEOUT_S and not wrong_count, (
            f"errors by second before the loss: {errors_before}; node {SMALL_ID} was ready: {is_ready}; "
            f"errors after it: {errors_after}; failed gets: {wrong_count}"
        )


run_main(main)
