"""The gateway's Rust client returns to a restarted proxy while its other proxy refuses."""

import contextlib
import http.client
import subprocess
import tomllib
from pathlib import Path

from s3_fixtures import run_gateway, wait_until

from conftest import PROGRAM_DIRECTORY, TIMEOUT_S, find_free_ports


class Proxies:
    """Has the `addresses` that `run_gateway` needs."""

    def __init__(self, cleanup):
        self.cleanup, self.base_port, self.processes = cleanup, find_free_ports(), {}
        self.addresses = [f"127.0.0.1:{self.base_port + 2 * index}" for index in range(2)]

    def get_health_status(self, index):
        connection = http.client.HTTPConnection("127.0.0.1", self.base_port + 2 * index + 1, timeout=TIMEOUT_S)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", "/health")
            return connection.getresponse().status

    def start_proxy(self, index, endpoints, *arguments, expected_status=200):
        """First stops the proxy with that index, if it runs."""
        if index in self.processes:
            self.processes[index].terminate()
            self.processes[index].wait(TIMEOUT_S)
        command = [
            PROGRAM_DIRECTORY / "zonemeta",
            "proxy",
            "--threads=1",
            f"--endpoint={','.join(endpoints)}",
            *arguments,
        ]
        command += [
            f"--listen-address={self.addresses[index]}",
            f"--http-address=127.0.0.1:{self.base_port + 2 * index + 1}",
        ]
        self.processes[index] = self.cleanup.enter_context(subprocess.Popen(command))
        self.cleanup.callback(self.processes[index].kill)
        wait_until(lambda: self.get_health_status(index) == expected_status)


def test_return_to_a_restarted_proxy_while_the_other_is_cut_off(cluster, tmp_path):
    cluster_id = tomllib.loads(Path(cluster.directory, "inventory.toml").read_text())["cluster_id"]
    with contextlib.ExitStack() as cleanup:
        proxies = Proxies(cleanup)
        proxies.start_proxy(0, cluster.addresses)
        # Without the ID, only half of the gateway's endpoints would answer for the cluster.
        proxies.start_proxy(
            1, [f"127.0.0.1:{proxies.base_port + 9}"], f"--cluster-id={cluster_id}", expected_status=503
        )
        gateway = cleanup.enter_context(run_gateway(proxies, tmp_path))
        bucket = gateway.create_bucket()
        proxies.start_proxy(0, cluster.addresses)
        gateway.create_client(attempt_count=1).put_object(Bucket=bucket, Key="key", Body=b"a")
