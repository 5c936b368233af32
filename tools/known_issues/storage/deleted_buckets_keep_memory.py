"""Shards keep a descriptor of every deleted bucket in memory, which no limit bounds.

--control makes as many requests, but creates each of the names once and then only reads it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, require, run_main, wait_until

MEMORY_MIB, NAME_COUNT, CYCLE_COUNT, STRIPE_COUNT = 128, 1000, 20, 64


def check_memory(is_control):
    with Cluster(memory_mib=MEMORY_MIB, outcome_retention_s=1) as cluster:
        cluster.start_nodes()

        def run_cycle(index):
            bucket = f"job-{index}"
            cluster.create_bucket(bucket, stripe_count=STRIPE_COUNT)
            operation = "get_bucket" if is_control else "delete_bucket"
            is_finished = lambda: cluster.call(1 + index % 3, operation, bucket=bucket)[0] in (200, 404)
            require(wait_until(is_finished, 60), f"{operation} of {bucket} failed")

        def read_memory():
            return [cluster.read_memory_mib(node_id, "RssAnon") for node_id in cluster.processes]

        started_at, cycle_count = time.monotonic(), 0
        with ThreadPoolExecutor(24) as pool:
            while cycle_count < CYCLE_COUNT and time.monotonic() - started_at < 170:
                list(pool.map(run_cycle, range(NAME_COUNT)))
                cycle_count += 1
                if cycle_count % 5 == 0:
                    print(
                        f"{cycle_count * NAME_COUNT} cycles after {time.monotonic() - started_at:.0f} s: {read_memory()} MiB"
                    )
        wait_until(lambda: max(read_memory()) <= MEMORY_MIB, 60)
        idle_mib = read_memory()
        bucket_count = len(cluster.call(1, "list_buckets")[1]["buckets"])
        for node_id in cluster.node_ids:
            cluster.kill_node(node_id)
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        time.sleep(15)
        restarted_mib = read_memory()
        return max(idle_mib + restarted_mib) <= MEMORY_MIB, (
            f"after {cycle_count * NAME_COUNT} cycles, with {bucket_count} buckets left and memory_mib = {MEMORY_MIB}, idle "
            f"nodes have {idle_mib} MiB of anonymous memory, and {restarted_mib} MiB after a restart"
        )


run_main(check_memory)
