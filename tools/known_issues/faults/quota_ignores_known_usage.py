"""Two of nine nodes fail, which stops few shards. The others alone then exceed the quota.

--control stops one node.
"""

import itertools
import time

from netcluster import Cluster, SetupError, run_main

MAX_OBJECTS, DURATION_S = 100, 30


def main(is_control):
    with Cluster(9, "worker_count = 1\nshards_per_node = 2\nmemory_mib = 512\n") as cluster:
        cluster.call(1, "create_bucket", bucket="photos", stripe_count=64, quota={"max_objects": MAX_OBJECTS})
        cluster.put(1, "photos", "first")
        time.sleep(2)
        controller, *voter_sets = [set(shard["voters"]) for shard in cluster.get_shards(1)]
        pairs = [set(pair) for voters in voter_sets for pair in itertools.combinations(voters, 2)]
        pairs = [pair for pair in pairs if not pair <= controller]
        pair = min(pairs, key=lambda pair: sum(pair <= voters for voters in voter_sets))
        cluster.kill(*sorted(pair)[: 1 if is_control else 2])
        time.sleep(3)
        accepted_times, deadline = [], time.monotonic() + DURATION_S
        while (now := time.monotonic()) < deadline:
            record = {"bucket": "photos", "size": 1, "checksum": "00", "locations": []}
            requests = [{**record, "key": f"{now}-{index}"} for index in range(100)]
            body = cluster.call(min(cluster.processes), "batch_put_objects", requests=requests, timeout_ms=300)[1]
            accepted_times += [time.monotonic() for result in body.get("results", []) if "version" in result]
            time.sleep(0.1)
        if len(accepted_times) < MAX_OBJECTS - 1:
            raise SetupError(f"only {len(accepted_times)} puts succeeded")
        overshoot_s = accepted_times[-1] - accepted_times[MAX_OBJECTS - 2]
        return overshoot_s <= 10, f"a quota of {MAX_OBJECTS} accepted puts for {overshoot_s:.1f} s beyond its limit"


run_main(main)
