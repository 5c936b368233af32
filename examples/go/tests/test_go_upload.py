"""Runs the Go example through a sidecar."""

import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import PROGRAM_DIRECTORY, TIMEOUT_S, Cluster, find_free_ports

ROOT_DIRECTORY = Path(__file__).parents[3]
WORKER_COUNT = 8


@pytest.fixture
def proxy_address(private_cluster: Cluster) -> Iterator[str]:
    port = find_free_ports()
    program = [PROGRAM_DIRECTORY / "zonemeta", "--endpoint", ",".join(private_cluster.addresses)]
    subprocess.run([*program, "--timeout", "60s", "bucket", "create", "photos"], check=True)
    addresses = ["--http-address", f"127.0.0.1:{port}", "--listen-address", f"127.0.0.1:{port + 1}"]
    with subprocess.Popen([*program, "proxy", "--threads", "1", *addresses]) as proxy:
        yield f"127.0.0.1:{port}"
        proxy.kill()


def test_upload_without_failure_while_zone_hangs(private_cluster: Cluster, proxy_address: str, tmp_path: Path) -> None:
    subprocess.run([ROOT_DIRECTORY / "examples/go/build"], check=True)
    command = [ROOT_DIRECTORY / "target/go/upload", "-address", proxy_address, "-blob-dir", tmp_path]
    command += ["-workers", str(WORKER_COUNT), "-duration", "5s", "-timeout", "60s"]
    hung_pid = private_cluster.nodes[0]["pid"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as upload:
        while upload.poll() is None and len(os.listdir(tmp_path)) < 10 * WORKER_COUNT:
            time.sleep(0.01)
        os.kill(hung_pid, signal.SIGSTOP)
        try:
            started_count = len(os.listdir(tmp_path))
            summary = json.loads(upload.communicate(timeout=TIMEOUT_S)[0])
        finally:
            os.kill(hung_pid, signal.SIGCONT)
    assert summary["failure_count"] == 0
    assert summary["success_count"] == len(os.listdir(tmp_path)) > started_count


def test_keep_redialing_a_proxy_that_is_down(tmp_path: Path) -> None:
    subprocess.run([ROOT_DIRECTORY / "examples/go/build"], check=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        command = [ROOT_DIRECTORY / "target/go/upload", "-address", f"127.0.0.1:{listener.getsockname()[1]}"]
        with subprocess.Popen([*command, "-blob-dir", tmp_path, "-workers", "1", "-timeout", "600s"]) as upload:
            try:
                # This takes about 10 s. With the default backoff of gRPC, it would take over 140 s.
                deadline = time.monotonic() + 60
                for _ in range(11):
                    listener.settimeout(max(deadline - time.monotonic(), 0.1))
                    listener.accept()[0].close()
            finally:
                upload.kill()
