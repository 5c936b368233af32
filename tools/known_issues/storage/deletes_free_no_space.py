"""Fills the disks with typical records, then deletes every object and acknowledges all garbage, as
docs/operations/disk-faults.md advises. The disks end up fuller, and puts are still refused.

Needs root, to mount a tmpfs per node. --control gives each record 1,000 bytes of metadata.
"""

import os
import random
import shutil
import time

from local_cluster import Cluster, require, run_main, wait_until

DISK_MIB = 64


def main(is_control):
    def build_put():
        metadata = {"content-type": "image/jpeg", **({"padding": os.urandom(500).hex()} if is_control else {})}
        return {
            "bucket": "photos",
            "key": f"user{random.randrange(10**6):06d}/{os.urandom(16).hex()}.jpg",
            "size": random.randrange(10**7),
            "checksum": os.urandom(16).hex(),
            "metadata": metadata,
            "locations": [{"volume_id": random.randrange(1000), "blob_id": os.urandom(16).hex()}],
        }

    with Cluster(garbage_grace_period_s=0) as cluster:
        for node_id in cluster.node_ids:
            cluster.mount_tmpfs(node_id, DISK_MIB)
        list_used_mib = lambda: [shutil.disk_usage(cluster.get_data_directory(i)).used >> 20 for i in cluster.node_ids]
        cluster.start_nodes()
        cluster.create_bucket("photos")
        deadline = time.monotonic() + 300

        def run_batch(operation, requests):
            """Returns the keys of the requests that succeeded."""
            require(time.monotonic() < deadline, "timed out")
            results = cluster.call(1, operation, requests=requests)[1].get("results", [])
            done_keys = {
                request["key"] for request, result in zip(requests, results, strict=False) if "error" not in result
            }
            time.sleep(0 if done_keys else 0.5)
            return done_keys

        def acknowledge_garbage():
            token = None
            for _ in range(1000):
                page = cluster.call(1, "list_garbage", bucket="photos", continuation_token=token)[1]
                ids = [entry["garbage_id"] for entry in page["entries"]]
                acknowledge = lambda: cluster.call(1, "acknowledge_garbage", bucket="photos", garbage_ids=ids)[0] == 200  # noqa: B023
                require(wait_until(acknowledge, 20), "cannot acknowledge garbage")
                if not (token := page.get("next_continuation_token")):
                    return

        keys, refusal_count = [], 0
        while refusal_count < 10:
            done_keys = run_batch("batch_put_objects", [build_put() for _ in range(500)])
            keys += done_keys
            refusal_count = 0 if done_keys else refusal_count + 1
        object_count, full_mib, refusal_count = len(keys), list_used_mib(), 0
        while keys and refusal_count < 40:
            batch, keys = keys[:1000], keys[1000:]
            done_keys = run_batch("batch_delete_objects", [{"bucket": "photos", "key": key} for key in batch])
            keys += [key for key in batch if key not in done_keys]
            refusal_count = 0 if done_keys else refusal_count + 1
            acknowledge_garbage()
        time.sleep(30)
        status = cluster.call(1, "put_object", **build_put())[0]
        return status == 200, (
            f"deleted and acknowledged {object_count - len(keys)} of {object_count} objects; used MiB went from "
            f"{full_mib} to {list_used_mib()}; 30 s later a put gets {status}"
        )


run_main(main)
