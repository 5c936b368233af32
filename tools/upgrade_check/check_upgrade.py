"""Runs the previous release's promise check, proxy and command line through an upgrade, a rollback and `admin upgrade`.

scripts/check-upgrade-under-load puts that release's tools/promise_check on PYTHONPATH. Exits with status 1 on any violation.
"""

import argparse
import asyncio
import os
import signal
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

import fault_run
from client import RunError, encode_request, exchange_bytes
from cluster import Cluster, Node
from entry_point import configure_process, write_report
from faults import FaultInjector
from history import Violation
from namespaces import enter_namespaces
from version_changes import stop_reusing_locations

BASE_PORT = 21000
BUCKET_NAME = "new-features"
# Each would store something that the previous release cannot read.
NEW_REQUESTS = [
    ("create_bucket", '"change_retention_s": 3600'),
    ("create_bucket", '"quota": {"max_objects": 10}'),
    ("create_bucket", '"lifecycle_rules": [{"id": "a", "expire_after_s": 86400}]'),
    ("update_bucket", '"versioning": true'),
    ("update_metadata", '"key": "key", "set": {"name": "value"}'),
    ("delete_object", '"key": "key", "if_revision": 1'),
    ("get_usage", '"timeout_ms": 5000'),
]


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class UpgradeInjector:
    def __init__(self, injector: FaultInjector, new_binary: Path) -> None:
        self.injector = injector
        self.cluster = injector.cluster
        self.old_binary = injector.cluster.binary
        self.new_binary = new_binary

    async def replace_binary(self, nodes: list[Node], binary: Path, signal_number: signal.Signals) -> None:
        self.injector.stop_nodes(nodes, signal_number)
        await self.injector.measure_write_availability(nodes)
        for node in nodes:
            node.command[0] = str(binary)
        self.injector.revive_nodes(nodes, signal_number)

    async def replace_zone_by_zone(self, binary: Path, signal_number: signal.Signals) -> None:
        for nodes in self.injector.shuffle_zones():
            name = f"{signal_number.name} and {binary.name} binary in zone {nodes[0].zone}"
            await self.injector.run_scenario(name, partial(self.replace_binary, nodes, binary, signal_number))

    async def check_new_requests(self, expected_status: int) -> None:
        for index, (operation, fields) in enumerate(NEW_REQUESTS):
            bucket = f"{BUCKET_NAME}-{index}"
            address = self.cluster.nodes[0].http_address
            if operation != "create_bucket":
                await self.cluster.run_command("bucket", "create", bucket)
                await self.cluster.run_command("put", bucket, "key", "--size", "0", "--checksum", "00")
            request = encode_request(f"/v1/{operation}", f'{{"bucket": "{bucket}", {fields}}}'.encode())
            status, response = await exchange_bytes(address, request)
            if ("admin upgrade" in str(response)) != (expected_status == 400) or status not in (expected_status, 412):
                raise RunError(f"{operation} with {fields} returned {status} {response}; expected {expected_status}")

    async def raise_cluster_version(self) -> None:
        command = [self.new_binary, "--endpoint", self.cluster.nodes[0].address, "admin", "upgrade"]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        if "has been raised" not in result.stdout:
            raise RunError(f"admin upgrade returned {result}")

    async def check_refused_rollback(self) -> None:
        node = self.cluster.nodes[0]
        self.injector.stop_nodes([node], signal.SIGTERM)
        await asyncio.to_thread(node.has_exited, 30_000)
        stored_files = read_files(node.data_directory)
        command = [self.old_binary, *node.command[1:]]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=30)
        if result.returncode != 1 or read_files(node.data_directory) != stored_files:
            raise RunError(f"expected status 1 and unchanged files from the old binary, which returned {result}")
        self.injector.revive_nodes([node], signal.SIGTERM)

    async def run_schedule(self) -> None:
        run_scenario = self.injector.run_scenario
        # After SIGKILL, the other release replays the log.
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            await self.replace_zone_by_zone(self.new_binary, signal_number)
            await run_scenario("refuse new requests", partial(self.check_new_requests, 400))
            await run_scenario("empty_disk", partial(self.injector.damage_disk, "empty_disk"))
            await self.replace_zone_by_zone(self.old_binary, signal_number)
        stop_reusing_locations()
        await self.replace_zone_by_zone(self.new_binary, signal.SIGTERM)
        await run_scenario("admin upgrade", self.raise_cluster_version)
        await run_scenario("accept new requests", partial(self.check_new_requests, 200))
        await run_scenario("refuse rollback", self.check_refused_rollback)
        await run_scenario("kill_zone", partial(self.injector.lose_zone, signal.SIGKILL))


async def apply_upgrades(injector: FaultInjector, options: argparse.Namespace) -> None:
    try:
        await UpgradeInjector(injector, options.new_binary).run_schedule()
    except RunError as error:
        injector.violations.append(Violation("upgrade", str(error)))


async def check_upgrade(options: argparse.Namespace) -> bool:
    options.output_dir.mkdir(parents=True)
    cluster = Cluster(options.old_binary, options.nodes, BASE_PORT, options.output_dir)
    fault_run.apply_faults = apply_upgrades
    try:
        await cluster.start()
        violations, statistics = await fault_run.run_faults(cluster, options, options.seed)
    finally:
        cluster.stop()
    write_report(options.output_dir, violations, statistics)
    return not violations


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="upgrade_check", description=__doc__)
    for name in ("--old-binary", "--new-binary", "--output-dir"):
        parser.add_argument(name, type=lambda path: Path(path).resolve(), required=True)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=300, help="maximum scenarios started per second")
    return parser.parse_args()


if __name__ == "__main__":
    configure_process()
    arguments = parse_arguments()
    if not enter_namespaces():
        sys.exit("cannot create a network namespace; expected root, nft and ip")
    with tempfile.TemporaryDirectory(prefix="upgrade-check-", dir="/dev/shm") as runtime_directory:
        os.environ["RUNTIME_DIRECTORY"] = runtime_directory
        sys.exit(0 if asyncio.run(check_upgrade(arguments)) else 1)
