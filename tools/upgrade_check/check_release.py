"""Upgrades a cluster of a release to this build, rolls it back, upgrades it again and raises the cluster version.

Run it in a network namespace of its own. It has no timing target, and exits with status 1 on any wrong result.
"""

import argparse
import re
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from recorded_writes import VERSIONED_BUCKET, RecordedWrites
from tls_cluster import (
    NODE_IDS,
    PROXY_ADDRESS,
    PROXY_HTTP_ADDRESS,
    WAIT_TIMEOUT_S,
    Json,
    TlsCluster,
    get_http_address,
    require_condition,
    wait_until,
)

PLAIN_BUCKET = "plain"
SETTINGS_BUCKET = "settings"
SETTINGS: Json = {
    "change_retention_s": 3600,
    "quota": {"max_objects": 100_000},
    "lifecycle_rules": [{"prefix": "temporary/", "expire_after_s": 86400}],
}
LEADER_RETURN_TIMEOUT_S = 30
# A node that cannot decode its disk rebuilds it from its peers, which no client notices.
FAILURE_PATTERN = re.compile("panicked|abandoning|corrupt|decod|quarantin|because of a row")


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class ReleaseCheck:
    def __init__(self, cluster: TlsCluster, old_binary: Path, new_binary: Path) -> None:
        self.cluster = cluster
        self.old_binary = old_binary
        self.new_binary = new_binary
        self.is_from_0_3 = " 0.3." in subprocess.check_output([old_binary, "--version"], text=True)
        self.buckets: dict[str, Json] = {PLAIN_BUCKET: {}, VERSIONED_BUCKET: {"versioning": True}}
        if not self.is_from_0_3:
            self.buckets[SETTINGS_BUCKET] = SETTINGS
        self.writes = RecordedWrites(cluster, list(self.buckets))
        self.start_s = time.monotonic()

    def print_step(self, description: str) -> None:
        print(f"{time.monotonic() - self.start_s:4.0f} s: {description}", flush=True)

    def wait_for_replication(self) -> None:
        self.cluster.wait_for_replication(self.old_binary)

    def start_old_cluster(self) -> None:
        for node_id in NODE_IDS:
            self.cluster.start_node(node_id, self.old_binary)
        if not self.is_from_0_3:
            self.cluster.require_success(self.old_binary, "admin", "bootstrap")
        self.wait_for_replication()
        for bucket, fields in self.buckets.items():
            response = self.writes.call_operation("create_bucket", {"bucket": bucket, **fields})
            # An earlier attempt may have created it.
            code = response.get("error", {}).get("code")
            require_condition(code in (None, "bucket_exists"), f"create_bucket returned {response}")

    def recover_old_cluster(self) -> None:
        self.print_step("recovering from one node")
        self.wait_for_replication()
        # A recovery uses only the entries that the survivor knows to be committed.
        self.verify_replicas(self.old_binary)
        for node_id in NODE_IDS[1:]:
            self.cluster.stop_node(node_id, signal.SIGKILL)
        for node_id in NODE_IDS[1:]:
            self.cluster.wipe_node(node_id)
            self.cluster.start_node(node_id, self.old_binary)

        # The command would skip the shards that the survivor still leads.
        wait_until("node 1 leads no shard", lambda: self.cluster.count_leaders(1) == 0)

        def is_recovered() -> bool:
            # The command fails until the wiped nodes answer.
            self.cluster.run_command(self.old_binary, "admin", "recover", "--accept-data-loss")
            time.sleep(3)
            return all(self.cluster.is_ready(get_http_address(node_id)) for node_id in NODE_IDS)

        wait_until("the cluster is recovered", is_recovered)
        self.wait_for_replication()

    def verify_replicas(self, binary: Path) -> None:
        def is_verified() -> bool:
            result = self.cluster.run_command(binary, "--json", "admin", "verify")
            require_condition('"mismatch"' not in result.stdout, f"the replicas differ: {result}")
            return result.returncode == 0

        wait_until("all replicas are verified", is_verified)

    def replace_binary(self, node_id: int, binary: Path, signal_number: signal.Signals) -> None:
        """The other nodes read what this one wrote as a leader. Node 1 then leads again."""
        self.print_step(f"{signal_number.name} and {binary} on node {node_id}")
        self.cluster.stop_node(node_id, signal_number)
        self.writes.change_all_keys()
        self.cluster.start_node(node_id, binary)
        self.wait_for_replication()
        # One of two leaders may be the controller. The planner need not return any, so the timeout is no failure.
        deadline_s = time.monotonic() + (LEADER_RETURN_TIMEOUT_S if node_id == 1 else 0)
        while self.cluster.count_leaders(node_id) < 2 and time.monotonic() < deadline_s:
            time.sleep(0.1)
        self.writes.change_all_keys()

    def require_refusal(self, binary: Path, expected_text: str, *arguments: str, endpoint: str | None = None) -> None:
        result = self.cluster.run_command(binary, *arguments, endpoint=endpoint)
        is_refused = result.returncode != 0 and expected_text in result.stderr
        require_condition(is_refused, f"expected an error with {expected_text!r}: {result}")

    def wait_for_upgrade_result(self, binary: Path, expected_text: str, endpoint: str | None = None) -> None:
        """Repeats `admin upgrade` while it names a node as down, which a loaded machine can cause."""

        def has_expected_result() -> bool:
            result = self.cluster.run_command(binary, "admin", "upgrade", endpoint=endpoint)
            is_expected = re.search(expected_text, result.stdout + result.stderr)
            is_transient = re.search("is down|must be repeated", result.stderr)
            require_condition(is_expected or is_transient, f"expected {expected_text!r}: {result}")
            return bool(is_expected)

        wait_until(f"admin upgrade prints {expected_text!r}", has_expected_result)

    def restart_proxy(self, binary: Path) -> None:
        self.cluster.restart_proxy(binary)
        self.wait_for_proxy()

    def wait_for_proxy(self) -> None:
        """Waits until the proxy has a connection to a node."""
        request = {"bucket": PLAIN_BUCKET}
        wait_until(
            "the proxy serves",
            lambda: self.cluster.send_request(PROXY_HTTP_ADDRESS, "/v1/list_objects", request)[0] == 200,
        )

    def raise_cluster_version(self) -> None:
        self.print_step("raising the cluster version")
        previous_version = self.cluster.get_plan(self.old_binary)["cluster_version"]
        self.wait_for_proxy()
        self.wait_for_upgrade_result(self.new_binary, "a proxy of an earlier release")
        self.wait_for_upgrade_result(self.new_binary, "proxy", endpoint=PROXY_ADDRESS)
        self.restart_proxy(self.new_binary)
        for endpoint in (None, PROXY_ADDRESS):
            self.wait_for_upgrade_result(self.old_binary, "requires that release's command line", endpoint)
        version = self.cluster.get_plan(self.new_binary)["cluster_version"]
        require_condition(version == previous_version, f"a refused upgrade has raised the version to {version}")
        self.wait_for_upgrade_result(self.new_binary, "has been raised|no live node supports a newer", PROXY_ADDRESS)
        version = self.cluster.get_plan(self.new_binary)["cluster_version"]
        require_condition(version > previous_version, f"the cluster version is still {version}")

    def check_old_programs(self) -> None:
        self.print_step("checking the old programs")
        for endpoint in (None, PROXY_ADDRESS):
            self.cluster.require_success(self.old_binary, "bucket", "get", PLAIN_BUCKET, endpoint=endpoint)
        response = self.writes.call_operation("update_bucket", {"bucket": PLAIN_BUCKET, "versioning": True})
        require_condition(response.get("versioning"), f"update_bucket returned {response}")
        for endpoint in (None, PROXY_ADDRESS):
            if self.is_from_0_3:
                self.require_refusal(self.old_binary, "got versioning", "export", "-", endpoint=endpoint)
            else:
                self.cluster.require_success(self.old_binary, "export", "-", endpoint=endpoint)

        self.cluster.restart_proxy(self.old_binary)

        def is_proxy_refused() -> bool:
            status, text = self.cluster.send_request(
                PROXY_HTTP_ADDRESS, "/v1/list_objects", {"bucket": VERSIONED_BUCKET}
            )
            require_condition(status != 200, f"the old proxy has served a request: {text}")
            return "Upgrade the proxy" in text

        wait_until("the nodes refuse the old proxy", is_proxy_refused)
        self.restart_proxy(self.new_binary)

    def check_refused_rollback(self) -> None:
        self.print_step("starting the old binary on an upgraded directory")
        self.cluster.stop_node(1, signal.SIGKILL)
        directory = self.cluster.get_node_directory(1) / "data"
        stored_files = read_files(directory)
        command = self.cluster.build_node_command(1, self.old_binary)
        environment = {"RUNTIME_DIRECTORY": str(self.cluster.runtime_directory)}
        result = subprocess.run(command, check=False, capture_output=True, timeout=WAIT_TIMEOUT_S, env=environment)
        is_unchanged = read_files(directory) == stored_files
        require_condition(result.returncode == 1 and is_unchanged, f"expected status 1 and unchanged files: {result}")
        self.writes.change_all_keys()
        self.cluster.start_node(1, self.new_binary)
        self.wait_for_replication()

    def upgrade_cluster(self) -> None:
        self.wait_for_upgrade_result(self.new_binary, "supports only version")
        self.cluster.require_success(self.new_binary, "admin", "update-inventory")
        old, new = self.old_binary, self.new_binary
        # After SIGKILL, the other release replays the log.
        for node_id, binary, signal_number in (
            (1, new, signal.SIGTERM),
            (1, old, signal.SIGKILL),
            *((node_id, new, signal.SIGKILL) for node_id in NODE_IDS),
            *((node_id, old, signal.SIGTERM) for node_id in NODE_IDS),
            *((node_id, new, signal.SIGTERM) for node_id in NODE_IDS),
        ):
            self.replace_binary(node_id, binary, signal_number)
        self.raise_cluster_version()

    def run_steps(self, has_recovery: bool) -> None:
        self.start_old_cluster()
        if has_recovery:
            self.recover_old_cluster()
        self.restart_proxy(self.old_binary)
        self.writes.change_all_keys()
        is_stopped = threading.Event()
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self.writes.change_keys_until, is_stopped)
            try:
                self.upgrade_cluster()
            finally:
                is_stopped.set()
            load.result()
        self.check_old_programs()
        self.check_refused_rollback()
        self.writes.check_all_keys()
        for bucket, fields in self.buckets.items():
            response = self.writes.call_operation("get_bucket", {"bucket": bucket})
            require_condition(fields.items() <= response.items(), f"get_bucket returned {response}; expected {fields}")
        self.verify_replicas(self.new_binary)
        for path in self.cluster.directory.glob("*.log"):
            lines = list(filter(FAILURE_PATTERN.search, path.read_text(errors="replace").splitlines()))
            require_condition(not lines, f"{path} has {lines[:3]}")
        self.print_step("passed")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="check_release", description=__doc__)
    for name in ("--old-binary", "--new-binary", "--output-dir"):
        parser.add_argument(name, type=lambda path: Path(path).resolve(), required=True)
    parser.add_argument("--recover", action="store_true", help="let the old release recover the cluster first")
    return parser.parse_args()


def check_release(options: argparse.Namespace) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    options.output_dir.mkdir(parents=True)
    with tempfile.TemporaryDirectory(prefix="upgrade-check-", dir="/dev/shm") as runtime_directory:
        cluster = TlsCluster(options.output_dir, Path(runtime_directory), options.old_binary)
        try:
            ReleaseCheck(cluster, options.old_binary, options.new_binary).run_steps(options.recover)
        finally:
            cluster.kill_processes()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    check_release(parse_arguments())
