"""Three disks are half full, and one node loses a table whose keys span all its rows. No put may be refused.

Needs root, to mount a tmpfs per node. --control only restarts the node.
"""

import collections
import os
import shutil
import time

from local_cluster import Cluster, build_put, load_records, require, run_main, write_until_flush

DISK_MIB, RECORD_COUNT, METADATA_BYTES = 128, 18_000, 4000
REPAIR_TIMEOUT_S = 60


def main(is_control):
    with Cluster() as cluster:
        for node_id in cluster.node_ids:
            cluster.mount_tmpfs(node_id, DISK_MIB)
        measure_used_mib = lambda: shutil.disk_usage(cluster.get_data_directory(3)).used >> 20
        cluster.start_nodes()
        cluster.create_bucket("photos")
        load_records(cluster, "photos", range(RECORD_COUNT), METADATA_BYTES)
        flush = lambda: write_until_flush(cluster, 3, "photos", RECORD_COUNT, METADATA_BYTES)
        table_path = flush() or flush()
        require(table_path, "each flushed table was merged at once")
        cluster.kill_node(3)
        initial_mib = peak_mib = measure_used_mib()
        if not is_control:
            os.remove(table_path)
        cluster.start_node(3)
        statuses, deadline = collections.Counter(), time.monotonic() + REPAIR_TIMEOUT_S
        is_repaired = lambda: is_control or "the damaged rows are repaired" in cluster.read_log(3)
        while time.monotonic() < deadline and (statuses.total() < 100 or not is_repaired()):
            statuses[cluster.call(1, "put_object", **build_put("photos", "probe", 1, 8))[0]] += 1
            peak_mib = max(peak_mib, measure_used_mib())
            time.sleep(0.05)
        return is_repaired() and not statuses[507], (
            f"repaired: {is_repaired()}; used MiB went from {initial_mib} to at most {peak_mib}, and ended at "
            f"{measure_used_mib()}; statuses of puts: {dict(statuses)}"
        )


run_main(main)
