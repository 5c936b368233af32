"""Buckets with lifecycle rules take a node far beyond `memory_mib`, well below the limit on bucket names.

--control creates the same buckets without rules.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, run_main

MEMORY_MIB, BUCKET_COUNT, RULE_COUNT, PREFIX_BYTES = 256, 4000, 100, 80


def check_memory(is_control):
    rules = [{"prefix": f"{n:03d}/".ljust(PREFIX_BYTES, "x"), "expire_after_s": 86400} for n in range(RULE_COUNT)]
    settings = {} if is_control else {"lifecycle_rules": rules}
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        cluster.start_nodes()
        cluster.create_bucket("first")

        def create_bucket(index):
            """A refusal is a correct response."""
            return cluster.call(1 + index % 3, "create_bucket", bucket=f"tenant-{index}", **settings)[0] == 200

        with ThreadPoolExecutor(8) as pool:
            created_count = sum(pool.map(create_bucket, range(BUCKET_COUNT)))
        time.sleep(10)
        idle_mib = [cluster.read_memory_mib(node_id, "RssAnon") for node_id in cluster.node_ids]
        counted_mib = (
            max(cluster.read_metric(n, 'memory_used_bytes{class="catalog"}') for n in cluster.node_ids) / 2**20
        )
        cluster.kill_node(1)
        time.sleep(10)
        outage_mib = [cluster.read_memory_mib(node_id, "RssAnon") for node_id in cluster.processes]
        return max(idle_mib + outage_mib) <= MEMORY_MIB, (
            f"with {created_count} empty buckets and memory_mib = {MEMORY_MIB}, idle nodes have {idle_mib} MiB of "
            f"anonymous memory, and {outage_mib} MiB after a zone's loss; the pool counts {counted_mib:.0f} MiB"
        )


run_main(check_memory)
