"""Table indexes hold whole keys where a block starts among the versions of a key, and exceed `memory_mib`.

--control writes as many rows and bytes, with keys of 40 bytes.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, build_put, require, run_main

MEMORY_MIB, BATCH_COUNT, KEYS_PER_BATCH, VERSION_COUNT = 128, 1700, 100, 4


def check_memory(is_control):
    key_bytes, metadata_bytes = (40, 1080) if is_control else (1000, 600)
    with Cluster(memory_mib=MEMORY_MIB, shards_per_node=2) as cluster:
        cluster.start_nodes()
        cluster.create_bucket("photos", versioning=True)
        deadline, put_counts = time.monotonic() + 240, []

        def write_batch(index):
            keys = [os.urandom(key_bytes // 2).hex() for _ in range(KEYS_PER_BATCH)]
            requests = [build_put("photos", key, 1, metadata_bytes) for key in keys for _ in range(VERSION_COUNT)]
            while requests and time.monotonic() < deadline:
                status, body = cluster.call(1 + index % 3, "batch_put_objects", requests=requests)
                if status == 200:
                    requests = [
                        request for request, result in zip(requests, body["results"], strict=False) if "error" in result
                    ]
                    put_counts.append(len(body["results"]) - len(requests))
                time.sleep(0.05 if requests else 0)

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(write_batch, range(BATCH_COUNT)))
        time.sleep(10)
        idle_mib = [cluster.read_memory_mib(node_id, "RssAnon") for node_id in cluster.node_ids]
        cluster.kill_node(1)
        table_mib = sum(map(os.path.getsize, cluster.list_files(1, "disk-*/engine/*.table"))) >> 20
        cluster.start_node(1)
        time.sleep(10)
        restarted_mib = cluster.read_memory_mib(1, "RssAnon")
        is_right = max(idle_mib) <= MEMORY_MIB
        require(not is_right or sum(put_counts) >= 500_000, f"only {sum(put_counts)} puts succeeded")
        return is_right, (
            f"with {sum(put_counts)} versions in {table_mib} MiB of tables and memory_mib = {MEMORY_MIB}, idle nodes have "
            f"{idle_mib} MiB of anonymous memory, and node 1 has {restarted_mib} MiB after a restart"
        )


run_main(check_memory)
