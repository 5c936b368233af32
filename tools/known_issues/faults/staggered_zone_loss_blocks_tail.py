"""A zone returns from an outage, and the nodes of another zone fail 1.5 s apart during its catch-up.

With `--control`, they fail at once.
"""

import time

from netcluster import Cluster, run_main, summarize_delays

SETTINGS = "worker_count = 1\nshards_per_node = 1\nmemory_mib = 256\n"
FILL_MIB, REPAIR_MIB_S, FAILURE_INTERVAL_S, OBSERVATION_S, MAX_DELAY_S = 300, 2, 1.5, 30, 10


def put_continuously(cluster, node, keys, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        cluster.measure_write_delays(node, keys, 0.05)


def main(is_control):
    with Cluster(6, SETTINGS) as cluster:
        keys = cluster.find_probe_keys()
        cluster.run_cli(f"admin configure --max-repair-mib-s {REPAIR_MIB_S}")
        returning_nodes, lost_nodes, entry_node = cluster.zone("a"), cluster.zone("b"), 3
        cluster.start_catch_up(returning_nodes, entry_node, FILL_MIB)
        put_continuously(cluster, entry_node, keys, 6)
        if is_control:
            cluster.kill(*lost_nodes)
        else:
            cluster.kill(lost_nodes[0])
            put_continuously(cluster, entry_node, keys, FAILURE_INTERVAL_S)
            cluster.kill(lost_nodes[1])
        delays = cluster.measure_write_delays(entry_node, keys, OBSERVATION_S)
        is_right = all(delay is not None and delay <= MAX_DELAY_S for delay in delays.values())
        if not is_right:
            print(delays, cluster.run_cli("status --shards").stdout, sep="\n")
        return is_right, f"{OBSERVATION_S} s after the loss of zone b, {summarize_delays(delays)}"


run_main(main)
