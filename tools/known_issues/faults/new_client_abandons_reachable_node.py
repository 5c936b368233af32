"""A new Rust client that reaches only one zone of a healthy cluster often times out.

--control lets it reach two zones.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from netcluster import BINARY, PORT, Cluster, get_address, run_main

CLIENT_HOST, COMMAND_COUNT = 254, 120


def main(is_control):
    with Cluster(9) as cluster:
        cluster.call(1, "create_bucket", bucket="photos")
        time.sleep(3)
        unreachable_nodes = cluster.zone("c") + cluster.zone("b") * (not is_control)
        cluster.set_rules([(CLIENT_HOST, node, "drop") for node in unreachable_nodes])
        endpoints = ",".join(f"{get_address(node)}:{PORT}" for node in cluster.zone("a"))
        command = f"{BINARY} --endpoint {endpoints} --credentials {cluster.directory}/read-write put photos"

        def put_object(index):
            arguments = f"{command} key-{index} --size 1 --checksum 00".split()
            return subprocess.run(arguments, stdout=subprocess.DEVNULL, check=False).returncode

        with ThreadPoolExecutor(12) as executor:
            failure_count = sum(map(bool, executor.map(put_object, range(COMMAND_COUNT))))
        # One failure is tolerated, for a busy host.
        return failure_count <= 1, f"{failure_count} of {COMMAND_COUNT} puts failed within the default timeout"


run_main(main)
