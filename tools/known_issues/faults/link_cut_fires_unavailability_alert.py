"""With only the link between two zones cut, `ZonemetaShardsUnavailable` fires although every shard serves.

--control cuts zone a off from both other zones.
"""

import re
import time
from pathlib import Path

from netcluster import Cluster, SetupError, run_main

ALERT_TERM = "sum(zonemeta_leaderless_replicas and zonemeta_ready == 1) > 0"
SAMPLE_COUNT = 6


def count_leaderless_replicas(cluster, node):
    metrics = dict(re.findall(r"(?m)^zonemeta_(\w+) (\S+)$", cluster.send(node, "GET", "/metrics")[1].decode()))
    return float(metrics["leaderless_replicas"]) * float(metrics["ready"])


def main(is_control):
    if ALERT_TERM not in (Path(__file__).parents[3] / "deploy/alerts.yml").read_text():
        raise SetupError(f"deploy/alerts.yml lacks {ALERT_TERM!r}")
    with Cluster(6) as cluster:
        keys = cluster.find_probe_keys()
        other_nodes = cluster.zone("b") + cluster.zone("c") * is_control
        pairs = [(first, second) for first in cluster.zone("a") for second in other_nodes]
        cluster.set_rules([(*ends, "drop") for pair in pairs for ends in (pair, pair[::-1])])
        counts = []
        for _ in range(SAMPLE_COUNT):
            time.sleep(10)
            if None in cluster.measure_write_delays(3, keys, 4).values():
                raise SetupError("a shard is unwritable")
            counts.append(sum(count_leaderless_replicas(cluster, node) for node in cluster.nodes))
        return not all(counts), f"the alert's sum was {counts}, while every shard accepted puts"


run_main(main)
