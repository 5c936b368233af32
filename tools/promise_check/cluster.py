"""Starts `zonemeta dev` and controls its nodes through cluster.json."""

import asyncio
import contextlib
import json
import os
import select
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

from client import RunError, encode_request, exchange_bytes
from command_line import CommandLine
from namespaces import get_group_id

MAX_COMMAND_ATTEMPTS = 10
RETRYABLE_EXIT_STATUSES = (5, 6)


@dataclass
class Node:
    """A node. Signals use `pidfd`, so they never reach a process that reused the pid."""

    id: int
    zone: str
    address: str
    http_address: str
    data_directory: Path
    runtime_directory: Path
    command: list[str]
    pidfd: int
    # Set once this program has restarted the node. Before that, dev.log has its exit status.
    process: subprocess.Popen[bytes] | None = None

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, signal_number)

    def has_exited(self, timeout_ms: int = 0) -> bool:
        poller = select.poll()
        poller.register(self.pidfd, select.POLLIN)
        return bool(poller.poll(timeout_ms))

    def erase_boot_marker(self) -> None:
        """Turns the end of the process into a power loss of its host."""
        self.has_exited(30_000)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.runtime_directory)

    async def is_ready(self) -> bool:
        return await is_node_ready(self.http_address)


async def is_node_ready(http_address: str, tls: ssl.SSLContext | None = None) -> bool:
    status, _ = await exchange_bytes(http_address, encode_request("/health", b"", "GET"), tls=tls)
    return status == 200


async def wait_until(condition: Callable[[], Awaitable[bool]], timeout_s: float, name: str) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not await condition():
        if time.monotonic() > deadline_s:
            raise RunError(f"timed out after {timeout_s} s waiting until {name}")
        await asyncio.sleep(0.1)


class Cluster:
    def __init__(self, binary: Path, node_count: int, base_port: int, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.command = [str(binary), "dev", "--nodes", str(node_count)]
        self.command += ["--base-port", str(base_port), "--data-dir", str(directory / "cluster")]
        self.next_port = base_port + 4 * node_count
        self.runtime_directory = tempfile.TemporaryDirectory(prefix="promise-check-", dir="/dev/shm")
        self.nodes: list[Node] = []
        self.processes: list[subprocess.Popen[bytes]] = []

    def spawn_process(self, command: list[str], log_name: str, group_id: int | None = None) -> subprocess.Popen[bytes]:
        environment = os.environ | {"RUNTIME_DIRECTORY": self.runtime_directory.name}
        with (self.directory / log_name).open("ab") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=group_id, env=environment)
        self.processes.append(process)
        return process

    async def start(self) -> None:
        """Starts the cluster, or reopens its stored data."""
        manifest_path = self.directory / "cluster" / "cluster.json"
        manifest_path.unlink(missing_ok=True)
        process = self.spawn_process(self.command, "dev.log")

        async def is_started() -> bool:
            if process.poll() is not None:
                raise RunError(f"zonemeta dev exited with status {process.returncode}; see dev.log")
            return manifest_path.exists()

        await wait_until(is_started, 90, "zonemeta dev writes cluster.json")
        self.nodes = [
            Node(
                id=entry["id"],
                zone=entry["zone"],
                address=entry["address"],
                http_address=entry["http_address"],
                data_directory=Path(entry["data_dir"]),
                runtime_directory=Path(entry["runtime_dir"]),
                command=entry["command"],
                pidfd=os.pidfd_open(entry["pid"]),
            )
            for entry in json.loads(manifest_path.read_text())["nodes"]
        ]

    def stop(self) -> list[int]:
        """Stops every process, and returns the IDs of nodes that outlived SIGTERM."""
        for node in self.nodes:
            node.send_signal(signal.SIGCONT)
        for process in self.processes:
            process.terminate()
        surviving_ids = [node.id for node in self.nodes if not node.has_exited(10_000)]
        for node in self.nodes:
            node.send_signal(signal.SIGKILL)
            os.close(node.pidfd)
        for process in self.processes:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
            process.kill()
        self.nodes, self.processes = [], []
        return surviving_ids

    async def restart_with_setting(self, name: str, value: int | None) -> None:
        """Sets the field `name` in every node's configuration, or removes it if `value` is None."""
        self.stop()
        for path in self.directory.glob("cluster/node-*/node.toml"):
            lines = [line for line in path.read_text().splitlines() if not line.startswith(name)]
            path.write_text("\n".join(["" if value is None else f"{name} = {value}", *lines, ""]))
        await self.start()

    @contextlib.asynccontextmanager
    async def run_proxy(self) -> AsyncIterator[str]:
        """Yields the HTTP address of a proxy that outlives every restart of the cluster."""
        address, http_address = self.allocate_addresses()
        command = [str(self.binary), "proxy", "--threads", "1", "--listen-address", address]
        command += ["--http-address", http_address, "--endpoint", ",".join(node.address for node in self.nodes)]
        process = self.spawn_process(command, "proxy.log")
        self.processes.remove(process)
        try:
            await wait_until(lambda: is_node_ready(http_address), 30, "the proxy is ready")
            yield http_address
        finally:
            process.kill()
            process.wait()

    def allocate_addresses(self) -> tuple[str, str]:
        """Returns an unused native address and HTTP address."""
        port, self.next_port = self.next_port, self.next_port + 4
        return f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"

    def get_http_addresses(self) -> dict[int, str]:
        return {node.id: node.http_address for node in self.nodes}

    def restart_node(self, node: Node) -> None:
        if not node.has_exited(30_000):
            raise RunError(f"node {node.id} is still running 30 s after its signal")
        os.close(node.pidfd)
        node.process = self.spawn_process(node.command, f"node-{node.id}.log", get_group_id(node.id))
        node.pidfd = os.pidfd_open(node.process.pid)

    async def add_node(self, zone: str) -> Node:
        address, http_address = self.allocate_addresses()
        options = ("--output-dir", str(self.directory / "cluster"), f"{zone}={address}")
        added = json.loads(await self.run_admin_command("add-node", *options))
        node_id, config_path = added["nodes"][0]["id"], Path(added["node_configs"][0])
        command = [str(self.binary), "node", "--config", str(config_path)]
        directories = (config_path.parent / "data", Path(self.runtime_directory.name) / f"node-{node_id}")
        config_path.write_text(f'worker_count = 2\nruntime_dir = "{directories[1]}"\n{config_path.read_text()}')
        process = self.spawn_process(command, f"node-{node_id}.log", get_group_id(node_id))
        pidfd = os.pidfd_open(process.pid)
        self.nodes.append(Node(node_id, zone, address, http_address, *directories, command, pidfd, process))
        return self.nodes[-1]

    def remove_node(self, node: Node) -> None:
        self.nodes.remove(node)
        os.close(node.pidfd)

    async def run_admin_command(self, *arguments: str) -> str:
        """Repeats the command after `retry_later` and `outcome_unknown`, and returns its output."""
        inventory_path = str(self.directory / "cluster" / "inventory.toml")
        for _ in range(MAX_COMMAND_ATTEMPTS):
            exit_status, output = await self.run_command("--json", "--inventory", inventory_path, "admin", *arguments)
            if exit_status not in RETRYABLE_EXIT_STATUSES:
                break
            await asyncio.sleep(0.5)
        if exit_status:
            raise RunError(f"admin {arguments} exited with {exit_status}: {output[-1000:]}")
        return output

    async def run_command(self, *arguments: str) -> tuple[int, str]:
        return await self.get_command_line().run_command(*arguments)

    def get_command_line(self) -> CommandLine:
        return CommandLine(self.binary, [node.address for node in self.nodes])
