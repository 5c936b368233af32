"""Empty buckets with lifecycle rules delay the expiry of another bucket's records, although no row is scanned.

--control creates the empty buckets without rules.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, build_put, require, run_main, wait_until

BUCKET_COUNT, RECORD_COUNT, MAX_DELAY_S, OBSERVATION_S = 5000, 100, 15, 200


def check_expiry(is_control):
    with Cluster(memory_mib=1024) as cluster:
        cluster.start_nodes()
        settings = {} if is_control else {"lifecycle_rules": [{"prefix": "tmp/", "expire_after_s": 86400}]}
        with ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda index: cluster.create_bucket(f"tenant-{index}", **settings), range(BUCKET_COUNT)))
        cluster.create_bucket("sessions", lifecycle_rules=[{"expire_after_s": 1}])
        requests = [build_put("sessions", f"key{n}", 1, 0) for n in range(RECORD_COUNT)]
        status, body = cluster.call(1, "batch_put_objects", requests=requests)
        require(status == 200 and all("version" in result for result in body["results"]), "cannot put the records")
        due_at = time.monotonic() + 1

        def count_records():
            return len(cluster.call(1, "list_objects", bucket="sessions")[1].get("objects", requests))

        wait_until(lambda: count_records() == 0, OBSERVATION_S, 0.5)
        delay_s = time.monotonic() - due_at
        return delay_s <= MAX_DELAY_S, (
            f"{RECORD_COUNT - count_records()} of the cluster's {RECORD_COUNT} records expired within {delay_s:.0f} s "
            f"after they were due, beside {BUCKET_COUNT} empty buckets; expected at most {MAX_DELAY_S} s"
        )


run_main(check_expiry)
