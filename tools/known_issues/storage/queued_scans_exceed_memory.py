"""Queued pages of bulk scans each keep the write buffers of their arrival, which takes a busy node beyond `memory_mib`.

--control runs the same puts and gets without the scans.
"""

import json
import os
import random
import subprocess
import threading
import time

from local_cluster import BINARY, Cluster, format_key, load_records, require, run_main

MEMORY_MIB, RECORD_COUNT, DURATION_S = 192, 400_000, 30
WRITER_COUNT, READER_COUNT = 6, 9
SCAN_COUNT, SCAN_TIMEOUT = 12, "30s"


class PinnedCluster(Cluster):
    """Gives each node one core."""

    def start_node(self, node_id):
        cores = sorted(os.sched_getaffinity(0))
        require(len(cores) >= 4, f"the process has {len(cores)} cores; expected 4")
        super().start_node(node_id, ("taskset", "-c", str(cores[node_id])))


def build_put_body():
    metadata = {"description": "compressible text " * 330}
    record = {"bucket": "uploads", "size": 1, "checksum": "00", "locations": [], "metadata": metadata}
    return json.dumps({"requests": [{**record, "key": f"key{random.randrange(20_000)}"} for _ in range(150)]}).encode()


def check_memory(is_control):
    with PinnedCluster(memory_mib=MEMORY_MIB) as cluster:
        cluster.start_nodes()
        cluster.create_bucket("photos")
        cluster.create_bucket("uploads")
        load_records(cluster, "photos", range(RECORD_COUNT), 0)
        put_bodies = [build_put_body() for _ in range(30)]
        gets = [{"bucket": "photos", "key": f"{format_key(n)}.absent"} for n in range(1000)]
        get_bodies = [json.dumps({"requests": gets}).encode()]
        deadline, put_counts = time.monotonic() + DURATION_S, []

        def send_batches(index, operation, bodies):
            while time.monotonic() < deadline:
                status, body = cluster.send_request(1 + index % 3, "POST", f"/v1/{operation}", random.choice(bodies))
                put_counts.append(body.count(b'"version"'))
                time.sleep(0 if status == 200 else 0.02)

        def run_scans():
            endpoints = ",".join(f"127.0.0.1:{cluster.get_port(node_id)}" for node_id in cluster.node_ids)
            command = [
                BINARY,
                "scan",
                "photos",
                "--volume-ids",
                "7",
                "--timeout",
                SCAN_TIMEOUT,
                "--endpoint",
                endpoints,
            ]
            while (remaining_s := deadline - time.monotonic()) > 0:
                try:
                    subprocess.run(command, capture_output=True, timeout=remaining_s, check=False)
                except subprocess.TimeoutExpired:
                    return

        tasks = [(send_batches, (n, "batch_put_objects", put_bodies)) for n in range(WRITER_COUNT)]
        tasks += [(send_batches, (n, "batch_get_objects", get_bodies)) for n in range(READER_COUNT)]
        tasks += [(run_scans, ())] * (0 if is_control else SCAN_COUNT)
        threads = [threading.Thread(target=target, args=arguments) for target, arguments in tasks]
        for thread in threads:
            thread.start()
        peaks_mib = dict.fromkeys(cluster.node_ids, 0)
        while time.monotonic() < deadline:
            peaks_mib = {n: max(peak, cluster.read_memory_mib(n, "RssAnon")) for n, peak in peaks_mib.items()}
            time.sleep(0.05)
        for thread in threads:
            thread.join()
        require(sum(put_counts) > 0, "no put succeeded")
        return max(peaks_mib.values()) <= MEMORY_MIB, (
            f"with memory_mib = {MEMORY_MIB} and {sum(put_counts) // DURATION_S} puts/s, anonymous memory peaked at "
            f"{list(peaks_mib.values())} MiB"
        )


run_main(check_memory)
