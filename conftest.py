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
    def __init__(self, directory, nodes):
        self.directory, self.nodes = directory, nodes
        self.addresses = [node["address"] for node in nodes]
        self.http_addresses = [node["http_address"] for node in nodes]

    def kill_zone(self, zone):
        for node in self.nodes:
            if node["zone"] == zone:
                os.kill(node["pid"], signal.SIGKILL)


class TlsCluster:
    """Three nodes and two proxies, with a versioned bucket `photos`. Index 0 of each list is the target of faults."""

    def __init__(self, directory, cleanup):
        self.directory, self.cleanup, base_port = directory, cleanup, find_free_ports()
        self.credentials = directory / "read-write"
        addresses = [f"127.0.0.1:{port}" for port in range(base_port, base_port + 10)]
        self.node_addresses, self.proxy_addresses = addresses[1:6:2], addresses[7::2]
        members = [f"{zone}={address}" for zone, address in zip("abc", addresses[0:6:2], strict=True)]
        self.run_command("admin", "init", "--output-dir", directory, *members)
        self.run_command("admin", "add-proxy", "--output-dir", directory, "127.0.0.1")
        configs = sorted(directory.glob("node-*/node.toml"))
        for path in configs:
            path.write_text("worker_count = 1\nshards_per_node = 2\n" + path.read_text())
        self.nodes = [self.start_process("node", "--config", path) for path in configs]
        endpoints = f"--endpoint={','.join(addresses[0:6:2])}"
        options = [endpoints, f"--credentials={directory}/administrator", f"--timeout={TIMEOUT_S}s"]
        self.run_command(*options, "admin", "bootstrap")
        command = ["proxy", endpoints, f"--credentials={directory}/proxy-read-write@127.0.0.1", "--threads=1"]
        self.proxies = [
            self.start_process(*command, f"--listen-address={native}", f"--http-address={http}")
            for native, http in zip(addresses[6::2], self.proxy_addresses, strict=True)
        ]
        self.run_command(*options, "bucket", "create", "photos", "--versioning")
        self.run_command(*options, "admin", "verify")

    def run_command(self, *arguments):
        subprocess.run([PROGRAM_DIRECTORY / "zonemeta", *arguments], check=True, stdout=subprocess.DEVNULL)

    def start_process(self, *arguments):
        process = self.cleanup.enter_context(subprocess.Popen([PROGRAM_DIRECTORY / "zonemeta", *arguments]))
        self.cleanup.callback(process.kill)
        return process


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
            yield Cluster(directory, json.loads((directory / "cluster.json").read_text())["nodes"])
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


@pytest.fixture
def tls_cluster(tmp_path_factory):
    with contextlib.ExitStack() as cleanup:
        yield TlsCluster(tmp_path_factory.mktemp("cluster"), cleanup)
