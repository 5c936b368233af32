"""A split that is proposed as a zone fails keeps its shard unwritable while a returned voter catches up."""

import threading
import time

from netcluster import Cluster, SetupError, run_main

SETTINGS = "worker_count = 1\nshards_per_node = 1\nmemory_mib = 256\n"
FILL_MIB, REPAIR_MIB_S, OBSERVATION_S, MAX_DELAY_S = 120, 1, 30, 10
# The controller directs a split in its answer to a load report, which a node sends once a second. Each round kills the
# node at one of these offsets from the previous split, shortly before the next report.
REQUEST_OFFSET_S, FAILURE_OFFSETS_S = 0.3, [0.7, 0.55, 0.8, 0.4, 0.65]


def run_round(cluster, round_index, is_control):
    """Returns the seconds from the zone's loss until the shard accepted a put, or None if it did not."""
    shard_id = cluster.call(1, "locate_key", bucket="photos", key="0")[1]["shard_id"]
    controller, *shards = cluster.get_shards(1)
    leader = next(shard["leader"] for shard in shards if shard["id"] == shard_id)
    # The controller's leader survives, so that it can direct the split.
    returning_node, lost_node = sorted(
        (node for node in cluster.nodes if node != leader), key=lambda node: node != controller["leader"]
    )
    cluster.run_cli(f"admin configure --max-repair-mib-s {REPAIR_MIB_S}")
    cluster.kill(returning_node)
    time.sleep(2)
    cluster.fill(leader, FILL_MIB, "photos")
    cluster.start_node(returning_node)
    time.sleep(5)
    # All splits are above the keys. The first two align this script with the load reports.
    for suffix in "cb":
        if cluster.call(leader, "split_shard", bucket="photos", key=f"z{9 - round_index}{suffix}")[0] != "ok":
            raise SetupError(f"the split with suffix {suffix!r} failed")
        time.sleep(REQUEST_OFFSET_S)
    if not is_control:
        fields = {"bucket": "photos", "key": f"z{9 - round_index}a"}
        threading.Thread(target=cluster.call, args=(leader, "split_shard"), kwargs=fields, daemon=True).start()
    time.sleep(FAILURE_OFFSETS_S[round_index] - REQUEST_OFFSET_S)
    cluster.kill(lost_node)
    time.sleep(1)
    delay_s = cluster.measure_write_delays(leader, {shard_id: "0"}, OBSERVATION_S - 1, "photos")[shard_id]
    print(f"round {round_index}: leader={leader} returned={returning_node} lost={lost_node} delay_s={delay_s}")
    if delay_s is None:
        print(cluster.run_cli("status --shards").stdout)
        return None
    cluster.start_node(lost_node)
    cluster.run_cli("admin configure --max-repair-mib-s 0")
    if not cluster.wait_until_healthy(60):
        raise SetupError("the cluster did not recover")
    time.sleep(10)
    return 1 + delay_s


def main(is_control):
    with Cluster(3, SETTINGS) as cluster:
        if cluster.call(1, "create_bucket", bucket="photos", stripe_count=1)[0] != "ok":
            raise SetupError("cannot create a bucket")
        delays_s = []
        for round_index in range(2 if is_control else len(FAILURE_OFFSETS_S)):
            delays_s.append(run_round(cluster, round_index, is_control))
            if delays_s[-1] is None:
                return (
                    False,
                    f"in round {round_index}, the shard accepted no put within {OBSERVATION_S} s of the zone's loss",
                )
        return max(
            delays_s
        ) <= MAX_DELAY_S, f"the shard accepted a put within {max(delays_s)} s in each of {len(delays_s)} rounds"


run_main(main)
