"""Stores records with 10,000 locations on nodes with memory_mib = 128, and deletes them in batches.
A node's peak resident memory can exceed the limit.

--control gives each record 100 locations.
"""

import os

from local_cluster import Cluster, require, run_main, wait_until

MEMORY_MIB = 128
KEYS = [str(index) for index in range(256)]


def main(is_control: bool) -> tuple[bool, str]:
    location = {"volume_id": (1 << 53) - 1, "offset": 1 << 52, "length": 1 << 51}
    locations = [location | {"blob_id": os.urandom(64).hex()} for _ in range(100 if is_control else 10_000)]
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        cluster.start_nodes()
        cluster.create_bucket("photos")

        def put_record(key: str) -> None:
            put = {"bucket": "photos", "key": key, "size": 1, "checksum": "", "locations": locations}
            require(wait_until(lambda: cluster.call(1, "put_object", **put)[0] == 200, 30), "cannot put a record")

        def delete_records() -> bool:
            results = cluster.call(1, "batch_delete_objects", requests=requests)[1].get("results")
            if results is not None:
                requests[:] = [request for request, result in zip(requests, results, strict=True) if "error" in result]
            return not requests

        for key in KEYS:
            put_record(key)
        requests = [{"bucket": "photos", "key": key} for key in KEYS]
        require(wait_until(delete_records, 120), "cannot delete the records")
        peaks_mib = [cluster.read_memory_mib(node_id) for node_id in cluster.node_ids]
        return max(peaks_mib) <= MEMORY_MIB, f"peak MiB with memory_mib = {MEMORY_MIB}: {peaks_mib}"


run_main(main)
