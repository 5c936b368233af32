"""A zone returns from an outage, another is lost during its catch-up, and the third zone's processes restart 8 s later.

With `--control`, only one of those two processes restarts.
"""

import threading
import time

from netcluster import Cluster, SetupError, run_main, summarize_delays

SETTINGS = "worker_count = 1\nshards_per_node = 1\nmemory_mib = 256\n"
FILL_MIB, REPAIR_MIB_S, RESTART_DELAY_S, OBSERVATION_S, MAX_DELAY_S = 300, 1, 8, 30, 10


def put_continuously(cluster, node, keys, stop_event):
    while not stop_event.is_set():
        cluster.call(
            node,
            "batch_put_objects",
            timeout_ms=1000,
            requests=[
                {"bucket": "probes", "key": key, "size": 1, "checksum": "00", "locations": []} for key in keys.values()
            ],
        )
        time.sleep(0.01)


def main(is_control):
    with Cluster(6, SETTINGS) as cluster:
        keys = cluster.find_probe_keys()
        cluster.run_cli(f"admin configure --max-repair-mib-s {REPAIR_MIB_S}")
        returning_nodes, lost_nodes = cluster.zone("a"), cluster.zone("b")
        restarted_nodes, entry_node = cluster.zone("c")[: 1 if is_control else 2], 6
        cluster.start_catch_up(returning_nodes, entry_node, FILL_MIB)
        stop_event = threading.Event()
        threading.Thread(target=put_continuously, args=(cluster, entry_node, keys, stop_event), daemon=True).start()
        time.sleep(6)
        cluster.kill(*lost_nodes)
        time.sleep(RESTART_DELAY_S)
        if None in cluster.measure_write_delays(entry_node, keys, 3).values():
            raise SetupError("a shard is unwritable before the restart")
        cluster.kill(*restarted_nodes)
        for node in restarted_nodes:
            cluster.start_node(node)
        delays = cluster.measure_write_delays(entry_node, keys, OBSERVATION_S)
        stop_event.set()
        is_right = all(delay is not None and delay <= MAX_DELAY_S for delay in delays.values())
        if not is_right:
            print(delays, cluster.run_cli("status --shards").stdout, sep="\n")
        return is_right, f"{OBSERVATION_S} s after the restart of nodes {restarted_nodes}, {summarize_delays(delays)}"


run_main(main)
