"""A node whose rate limit is just below its traffic keeps its leaders for too long, in about one run of 60.

--control leaves the rate limit out.
"""

import os
import threading
import time

from netcluster import Cluster, run, run_main

DURATION_S = 30
RULES = """table inet limiter {
chain input {
type filter hook input priority 0;
iifname eth0 limit rate over 500 kbytes/second drop
}
}
"""


def main(is_control):
    with Cluster(3) as cluster:
        keys = cluster.find_probe_keys()
        if not is_control:
            run(f"{cluster.enter(3)} nft -f -", RULES)
        deadline, gaps = time.monotonic() + DURATION_S, dict.fromkeys(keys, 0)

        def write_records():
            while time.monotonic() < deadline:
                requests = [
                    {
                        "bucket": "probes",
                        "key": os.urandom(2).hex(),
                        "size": 1,
                        "checksum": "00",
                        "locations": [],
                        "metadata": {"m": os.urandom(1000).hex()},
                    }
                    for _ in range(40)
                ]
                cluster.call(1, "batch_put_objects", requests=requests, timeout_ms=200)
                time.sleep(0.2)

        def probe_shard(shard):
            written_at = time.monotonic()
            while time.monotonic() < deadline:
                code = cluster.put(1, "probes", keys[shard], timeout_ms=2000)[0]
                gaps[shard] = max(gaps[shard], round(time.monotonic() - written_at, 1))
                if code == "ok":
                    written_at = time.monotonic()
                time.sleep(0.3)

        threads = [threading.Thread(target=write_records) for _ in range(4)]
        threads += [threading.Thread(target=probe_shard, args=(shard,)) for shard in keys]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print("node 3 leads", sorted(shard["id"] for shard in cluster.get_shards(2) or [] if shard["leader"] == 3))
        stalled = {shard: gap for shard, gap in gaps.items() if gap > 10}
        return not stalled, f"longest time without a write: {max(gaps.values())} s; over 10 s: {stalled}"


run_main(main)
