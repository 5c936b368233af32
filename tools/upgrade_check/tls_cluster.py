"""A TLS cluster of three nodes and its proxy on loopback addresses, in which each process can run any release."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

NODE_IDS = (1, 2, 3)
PROXY_HOST = "127.0.2.1"
PROXY_ADDRESS = f"{PROXY_HOST}:7300"
PROXY_HTTP_ADDRESS = f"{PROXY_HOST}:7301"
# Bounds every wait. It only detects a hang, so it is far above what a loaded machine needs.
WAIT_TIMEOUT_S = 240
RETRYABLE_EXIT_CODES = (5, 6)
NODE_SETTINGS = {"worker_count": 1, "memory_mib": 512, "min_free_mib": 64, "shards_per_node": 2}


class CheckError(Exception):
    pass


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise CheckError(message)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        require_condition(time.monotonic() < deadline_s, f"timed out after {WAIT_TIMEOUT_S} s until {description}")
        time.sleep(0.1)


def get_http_address(node_id: int) -> str:
    return f"127.0.1.{node_id}:7401"


class TlsCluster:
    def __init__(self, directory: Path, runtime_directory: Path, binary: Path) -> None:
        self.directory = directory
        self.runtime_directory = runtime_directory
        self.credentials_directory = directory / "cluster"
        self.endpoints = ",".join(f"127.0.1.{node_id}:7400" for node_id in NODE_IDS)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        hosts = [f"{zone}=127.0.1.{node_id}" for zone, node_id in zip("abc", NODE_IDS, strict=True)]
        for command, arguments in (("init", hosts), ("add-proxy", ["--role", "administrator", PROXY_HOST])):
            options = ["--output-dir", str(self.credentials_directory), *arguments]
            subprocess.run([binary, "admin", command, *options], check=True, capture_output=True)
        for node_id in NODE_IDS:
            path = self.get_node_directory(node_id) / "node.toml"
            lines = [line for line in path.read_text().splitlines() if not line.startswith(tuple(NODE_SETTINGS))]
            path.write_text("\n".join([*(f"{name} = {value}" for name, value in NODE_SETTINGS.items()), *lines, ""]))
        administrator = self.credentials_directory / "administrator"
        self.tls = ssl.create_default_context(cafile=administrator / "ca.pem")
        self.tls.check_hostname = False
        self.tls.load_cert_chain(administrator / "certificate.pem", administrator / "key.pem")

    def get_node_directory(self, node_id: int) -> Path:
        return self.credentials_directory / f"node-{node_id}"

    def start_process(self, name: str, command: list[Path | str]) -> None:
        environment = {**os.environ, "RUNTIME_DIRECTORY": str(self.runtime_directory)}
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def stop_process(self, name: str, signal_number: signal.Signals) -> None:
        process = self.processes.pop(name)
        require_condition(process.poll() is None, f"{name} has exited with status {process.returncode}")
        process.send_signal(signal_number)
        process.wait(WAIT_TIMEOUT_S)

    def kill_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def build_node_command(self, node_id: int, binary: Path) -> list[Path | str]:
        return [binary, "node", "--config", self.get_node_directory(node_id) / "node.toml"]

    def start_node(self, node_id: int, binary: Path) -> None:
        self.start_process(f"node-{node_id}", self.build_node_command(node_id, binary))

    def stop_node(self, node_id: int, signal_number: signal.Signals) -> None:
        self.stop_process(f"node-{node_id}", signal_number)

    def wipe_node(self, node_id: int) -> None:
        shutil.rmtree(self.get_node_directory(node_id) / "data")

    def restart_proxy(self, binary: Path) -> None:
        if "proxy" in self.processes:
            self.stop_process("proxy", signal.SIGKILL)
        credentials = self.credentials_directory / f"proxy-administrator@{PROXY_HOST}"
        addresses = ["--listen-address", PROXY_ADDRESS, "--http-address", PROXY_HTTP_ADDRESS]
        options = ["--credentials", str(credentials), "--endpoint", self.endpoints, "--threads", "1", *addresses]
        self.start_process("proxy", [binary, "proxy", *options])

    def send_request(self, address: str, path: str, body: Json | None = None) -> tuple[int, str]:
        """Returns status 0 after a connection error."""
        connection = http.client.HTTPSConnection(address, timeout=30, context=self.tls)
        try:
            connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body))
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def is_ready(self, address: str) -> bool:
        return self.send_request(address, "/health")[0] == 200

    def count_leaders(self, node_id: int) -> int:
        lines = self.send_request(get_http_address(node_id), "/metrics")[1].splitlines()
        return sum(int(line.split()[1]) for line in lines if line.startswith("zonemeta_leaders "))

    def build_command(self, binary: Path, *arguments: str, endpoint: str | None = None) -> list[Path | str]:
        credentials = self.credentials_directory / "administrator"
        return [binary, "--endpoint", endpoint or self.endpoints, "--credentials", credentials, *arguments]

    def run_command(
        self, binary: Path, *arguments: str, endpoint: str | None = None
    ) -> subprocess.CompletedProcess[str]:
        """Repeats the command after `retry_later` and `outcome_unknown`."""
        command, results = self.build_command(binary, *arguments, endpoint=endpoint), []

        def has_definitive_result() -> bool:
            results.append(subprocess.run(command, check=False, capture_output=True, text=True, timeout=WAIT_TIMEOUT_S))
            return results[-1].returncode not in RETRYABLE_EXIT_CODES

        wait_until(f"{arguments} has a definitive result", has_definitive_result)
        return results[-1]

    def require_success(self, binary: Path, *arguments: str, endpoint: str | None = None) -> str:
        result = self.run_command(binary, *arguments, endpoint=endpoint)
        require_condition(result.returncode == 0, f"expected exit status 0: {result}")
        return result.stdout

    def get_plan(self, binary: Path) -> Json:
        return json.loads(self.require_success(binary, "--json", "admin", "plan"))

    def wait_for_replication(self, binary: Path) -> None:
        """Waits as docs/operations/upgrades.md requires between two zones."""
        wait_until("all nodes are ready", lambda: all(self.is_ready(get_http_address(node)) for node in NODE_IDS))
        names = ("is_awaiting_reports", "unreported_count", "under_replicated_count", "move_count")
        wait_until("all shards are replicated", lambda: not any(map(self.get_plan(binary).get, names)))
