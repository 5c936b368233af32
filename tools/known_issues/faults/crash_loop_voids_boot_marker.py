"""During a zone's outage, one process is killed 20 times just after its start. With `--control`, 10 times."""

import time

from netcluster import Cluster, SetupError, run_main, summarize_delays

SETTINGS = "worker_count = 1\nshards_per_node = 2\nmemory_mib = 256\n"
RESTARTED_NODE, ENTRY_NODE, PROCESS_LIFETIME_S, OBSERVATION_S, MAX_DELAY_S = 2, 3, 0.35, 30, 10


def count_starts_with_marker(cluster):
    return open(f"{cluster.directory}/node-{RESTARTED_NODE}.log").read().count("has_boot_marker=true")


def restart_process(cluster):
    """Returns once the new process has accepted its boot marker."""
    cluster.kill(RESTARTED_NODE)
    start_count, deadline = count_starts_with_marker(cluster), time.monotonic() + 10
    cluster.start_node(RESTARTED_NODE)
    while count_starts_with_marker(cluster) == start_count:
        if time.monotonic() > deadline:
            raise SetupError(f"node {RESTARTED_NODE} did not log has_boot_marker=true within 10 s")
        time.sleep(0.01)


def main(is_control):
    restart_count = 10 if is_control else 20
    with Cluster(6, SETTINGS) as cluster:
        keys = cluster.find_probe_keys()
        time.sleep(3)
        cluster.kill(*cluster.zone("a"))
        time.sleep(6)
        if None in cluster.measure_write_delays(ENTRY_NODE, keys, 5).values():
            raise SetupError("a shard is unwritable before the first restart")
        for _ in range(restart_count):
            restart_process(cluster)
            time.sleep(PROCESS_LIFETIME_S)
        delays = cluster.measure_write_delays(ENTRY_NODE, keys, OBSERVATION_S)
        is_right = all(delay is not None and delay <= MAX_DELAY_S for delay in delays.values())
        if not is_right:
            print(cluster.run_cli("status --shards").stdout)
        return is_right, f"{OBSERVATION_S} s after the last of {restart_count} restarts, {summarize_delays(delays)}"


run_main(main)
