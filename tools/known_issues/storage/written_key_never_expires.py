"""A due record does not expire while clients keep sending puts that fail their condition.

--control makes them put another key.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, build_put, run_main

CLIENT_COUNT, EXPIRE_AFTER_S, DURATION_S = 16, 2, 10


def check_expiry(is_control):
    with Cluster(memory_mib=512, **{"testing.zone_rtt_ms": 5}) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as pool:
        cluster.start_nodes()
        cluster.create_bucket("locks", lifecycle_rules=[{"prefix": "job", "expire_after_s": EXPIRE_AFTER_S}])
        version = cluster.call(1, "put_object", **build_put("locks", "job", 1, 0))[1]["version"]
        put, deadline = build_put("locks", "other" if is_control else "job", 1, 0), time.monotonic() + DURATION_S

        def send_conditional_puts():
            while time.monotonic() < deadline + 1:
                cluster.call(1, "put_object", if_absent=True, **put)
                time.sleep(random.uniform(0, 0.01))

        for _ in range(CLIENT_COUNT):
            pool.submit(send_conditional_puts)
        time.sleep(DURATION_S)
        record = cluster.call(1, "get_object", bucket="locks", key="job")[1]
        return record.get(
            "version"
        ) != version, f"{DURATION_S} s after the put of version {version}, a get returned {record}"


run_main(check_expiry)
