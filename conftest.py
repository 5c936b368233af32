"""Fixtures that run `zonemeta dev`, for all Python tests."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

PROGRAM_DIRECTORY = Path(__file__).parent / os.environ.get("CARGO_TARGET_DIR", "target") / "release"
# Detects a hang on a busy machine. It is not a performance target.
TIMEOUT_S = 120
PORT_COUNT = 16


class Cluster:
    def __init__(self, nodes):
        self.nodes = nodes
        self.addresses = [node["address"] for node in nodes]
        self.http_addresses = [node["http_address"] for node in nodes]

    def kill_zone(self, zone):
        for node in self.nodes:
            if node["zone"] == zone:
                os.kill(node["pid"], signal.SIGKILL)


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"condition is still false after {TIMEOUT_S} s"
        time.sleep(0.02)


def find_free_ports():
    """Returns the first of `PORT_COUNT` free ports, below the ephemeral range."""
    while True:
        base_port = random.randrange(10_000, 32_000, PORT_COUNT)
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port


def run_cluster(directory):
    command = [PROGRAM_DIRECTORY / "zonemeta", "dev", "--data-dir", directory, "--base-port", str(find_free_ports())]
    with subprocess.Popen(command) as process:
        try:
            deadline = time.monotonic() + TIMEOUT_S
            while not (directory / "cluster.json").exists():
                assert process.poll() is None and time.monotonic() < deadline, "the cluster did not start"
                time.sleep(0.05)
            yield Cluster(json.loads((directory / "cluster.json").read_text())["nodes"])
        finally:
            process.terminate()


@pytest.fixture(scope="session", autouse=True)
def runtime_directory():
    """Holds the boot markers of all nodes, which would otherwise stay in memory until a reboot."""
    directory = tempfile.TemporaryDirectory(prefix="zonemeta-test-", dir="/dev/shm")
    with directory as path, pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUNTIME_DIRECTORY", path)
        yield


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """For tests that inject no fault."""
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture
def private_cluster(tmp_path_factory):
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))
