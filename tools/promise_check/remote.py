"""Checks an existing cluster with TLS, whose faults are applied by other means. Exits with status 1 on any violation.

`record` loads the cluster and reads everything back. `check` checks that record, given the times of the faults.
"""

import argparse
import asyncio
import gc
import pickle
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from backup_workload import BackupOptions
from check_availability import (
    Timeline,
    check_availability,
    list_client_outages,
    list_recovery_times,
    list_write_gaps,
    parse_faults,
)
from check_responses import is_fully_replicated
from client import Client, ClientConfig, RunError
from cluster import is_node_ready, wait_until
from command_line import CommandLine
from contract_security import ROLES, SecurityProber
from entry_point import configure_process, write_report
from faults import RECOVERY_TIMEOUT_S
from history import Json, Violation
from load_run import check_recorded_calls, create_buckets, read_back, read_back_model, run_load_processes
from monitor import Monitor
from shard_probes import ShardProbes
from workload import STRIPE_COUNTS

# Leaves 20 minutes of the default outcome retention for the read-back.
MAX_DURATION_S = 2400
# The lengths of the faults are unknown while recording. The availability check bounds the waits instead.
DEFINITIVE_TIMEOUT_S = 300
SPLIT_INTERVAL_S = 10
SUMMARY_FILE_NAME = "summary.pickle"


@dataclass
class RunSummary:
    timeline: Timeline
    violations: list[Violation]
    statistics: Json
    is_complete: bool = False


class Recorder:
    def __init__(self, client: Client, status: Json, options: argparse.Namespace) -> None:
        self.client = client
        self.options = options
        zones = {node["id"]: node["zone"] for node in status["nodes"]}
        if set(zones) != set(client.addresses):
            raise RunError(f"--endpoint has nodes {sorted(client.addresses)}; the cluster has {sorted(zones)}")
        native_addresses = [node["address"] for node in status["nodes"]]
        self.command_line = CommandLine(options.binary, native_addresses, client.config.credentials_directory)
        self.summary = RunSummary(Timeline(zones, time.time() - time.monotonic()), [], {})
        self.probes = ShardProbes(client)

    async def prepare_cluster(self) -> None:
        buckets = (await self.client.retry_until_definitive("list_buckets", {})).response["buckets"]
        if existing_names := {bucket["name"] for bucket in buckets} & set(STRIPE_COUNTS):
            raise RunError(f"buckets {sorted(existing_names)} exist; expected a cluster without an earlier run")
        await create_buckets(self.client)
        await self.probes.find_candidates()
        # These probes split a shard, so they follow the search for a key in each initial one.
        prober = SecurityProber(list(self.client.addresses.values()), self.options.credentials, self.command_line)
        await prober.probe_access_control()
        self.summary.violations += prober.violations
        self.summary.statistics["security_probe_count"] = prober.probe_count

    async def is_recovered(self) -> bool:
        for address in self.client.addresses.values():
            if not await is_node_ready(address, self.client.tls):
                return False
        call = await self.client.send_request("get_status", {})
        if call.status != 200 or not is_fully_replicated(call.response):
            return False
        self.summary.statistics["shard_count"] = len(call.response["shards"])
        exit_status, output = await self.command_line.verify_replicas()
        if '"mismatch"' in output:
            self.summary.violations.append(Violation("replicas", output))
        return exit_status == 0

    async def wait_for_recovery(self) -> None:
        """After a timeout the read-back still runs, because it can find lost writes."""
        try:
            await wait_until(self.is_recovered, RECOVERY_TIMEOUT_S, "every shard has three verified voters")
        except RunError as error:
            self.summary.violations.append(Violation("recovery", str(error)))

    async def run_load(self) -> None:
        options, monitor = self.options, Monitor(self.client, self.probes, self.summary.timeline)
        recovered = asyncio.Event()
        polls = asyncio.gather(*(monitor.poll_health(node_id, recovered.is_set) for node_id in self.client.addresses))
        backup_options = BackupOptions(options.binary, options.credentials / "inventory.toml", options.base_port)
        arguments = (options.output_dir, options.seed, options.rate, backup_options)
        async with run_load_processes(self.client.config, *arguments) as is_stopped:
            print(f"load from {time.time():.0f} to {time.time() + options.duration_s:.0f}", flush=True)
            writers = asyncio.gather(
                monitor.probe_shards(is_stopped),
                monitor.poll_repairs(is_stopped),
                self.probes.split_shards(SPLIT_INTERVAL_S, is_stopped),
            )
            await asyncio.sleep(options.duration_s)
        await writers
        await self.wait_for_recovery()
        recovered.set()
        await polls

    async def record_run(self) -> None:
        await self.run_load()
        print(f"read-back from {time.time():.0f}", flush=True)
        await read_back(self.client, self.options.output_dir)
        await read_back_model(self.client.config, self.command_line, self.options.output_dir)
        await self.wait_for_recovery()
        self.summary.is_complete = True


async def record_run(options: argparse.Namespace) -> bool:
    config = ClientConfig(
        dict(options.endpoint), options.credentials / "administrator", proxy_address=options.proxy or ""
    )
    options.output_dir.mkdir(parents=True)
    client = Client(config, options.output_dir / "main.jsonl", str(options.seed))
    recorder = Recorder(client, (await client.retry_until_definitive("get_status", {})).response, options)
    await recorder.prepare_cluster()
    config.definitive_timeout_s = DEFINITIVE_TIMEOUT_S
    try:
        await recorder.record_run()
    except RunError as error:
        recorder.summary.violations.append(Violation("recovery", str(error)))
    client.close()
    (options.output_dir / SUMMARY_FILE_NAME).write_bytes(pickle.dumps(recorder.summary))
    print(f"recorded with {len(recorder.summary.violations)} violations so far; run `check` next", flush=True)
    return not recorder.summary.violations


def check_run(options: argparse.Namespace) -> bool:
    # The calls hold no reference cycle, so the collector would scan millions of them for nothing.
    gc.disable()
    summary: RunSummary = pickle.loads((options.directory / SUMMARY_FILE_NAME).read_bytes())
    timeline, violations, statistics = summary.timeline, summary.violations, summary.statistics
    faults = parse_faults(options.fault_file.read_text(), timeline) if options.fault_file else []
    violations += check_availability(timeline, faults)
    statistics |= {
        "fault_count": len(faults),
        "probe_key_count": len(timeline.probe_times_s),
        "longest_write_gap_s": max((length_s for length_s, _, _ in list_write_gaps(timeline, faults)), default=0),
        "longest_recovery_s": max((length_s for length_s, _, _ in list_recovery_times(timeline, faults)), default=0),
    }
    if summary.is_complete:
        violations += check_recorded_calls(options.directory, list_client_outages(timeline, faults), statistics)
    write_report(options.directory, violations, statistics)
    return not violations


def parse_address(text: str) -> str:
    host, _, port = text.rpartition(":")
    if not (host and port.isdecimal() and 0 < int(port) < 2**16):
        raise argparse.ArgumentTypeError(f"{text!r} is not HOST:PORT")
    return text


def parse_endpoint(text: str) -> tuple[int, str]:
    node_id, _, address = text.partition("=")
    if not node_id.isdecimal():
        raise argparse.ArgumentTypeError(f"{text!r} is not NODE_ID=HOST:PORT")
    return int(node_id), parse_address(address)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    add_option = commands.add_parser("record").add_argument
    add_option("--endpoint", type=parse_endpoint, nargs="+", required=True, help="NODE_ID=HOST:HTTPS_PORT of each node")
    add_option("--proxy", type=parse_address, help="HOST:HTTPS_PORT of a proxy with the administrator role")
    add_option(
        "--credentials", type=Path, required=True, help=f"has inventory.toml and the directories {', '.join(ROLES)}"
    )
    add_option("--output-dir", type=Path, required=True, help="must not exist")
    add_option("--binary", type=Path, default=Path("target/release/zonemeta"), help="runs the client commands")
    add_option("--duration-s", type=float, default=60, help=f"time under load, at most {MAX_DURATION_S}")
    add_option("--rate", type=int, default=400, help="maximum scenarios started per second")
    add_option("--base-port", type=int, default=21000, help="of the local cluster that backups are restored into")
    add_option("--seed", type=int, default=1)
    add_option = commands.add_parser("check").add_argument
    add_option("directory", type=Path, help="the output directory of `record`")
    add_option("--fault-file", type=Path, help="lines of START END down|isolated|full NODE_ID..., in Unix seconds")
    options = parser.parse_args()
    if options.command == "record":
        for path in (
            options.binary,
            options.credentials / "inventory.toml",
            *(options.credentials / role / "key.pem" for role in ROLES),
        ):
            if not path.is_file():
                parser.error(f"{path} is not a file; see --binary and --credentials")
        if options.output_dir.exists():
            parser.error(f"--output-dir {options.output_dir} already exists")
        if not 0 < options.duration_s <= MAX_DURATION_S:
            parser.error(f"--duration-s is {options.duration_s}; expected above 0 and at most {MAX_DURATION_S}")
        options.binary, options.output_dir = options.binary.resolve(), options.output_dir.resolve()
    return options


def run_command() -> bool:
    options = parse_arguments()
    configure_process()
    try:
        return asyncio.run(record_run(options)) if options.command == "record" else check_run(options)
    except (RunError, ValueError, FileNotFoundError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    sys.exit(0 if run_command() else 1)
