"""Takes backups during the load, kills and repeats their commands, and restores them in the source and elsewhere."""

import asyncio
import contextlib
import json
import shutil
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from check_feed import CLOCK_TOLERANCE_MS, Restore
from client import Client, ClientConfig, generate_request_id
from cluster import RETRYABLE_EXIT_STATUSES, Cluster, wait_until
from command_line import CommandLine
from feature_workload import FEATURE_BUCKETS, FeatureRecord, scan_bucket
from history import Json, Violation, format_time_ms, get_time_ms, parse_time_ms
from object_model import CONTENT_FIELDS
from workload import build_delete, build_put

COMMAND_TIMEOUT_S = 180
UNDO_KEY_COUNT = 60
FOLLOW_DURATION_S = 8
# The time without a hold, in which the collectors get the garbage.
PAUSE_S = 20


class CommandFailure(Exception):
    """A command exited with a status that does not ask for a repetition."""


@dataclass
class BackupOptions:
    binary: Path
    # Of the source. It records each released hold.
    inventory_path: Path
    # Of the local cluster that each backup is restored into.
    base_port: int


class BackupWorkload:
    def __init__(self, client: Client, record: FeatureRecord, options: BackupOptions, directory: Path) -> None:
        self.client = client
        self.random = client.random
        self.record = record
        self.options = options
        self.directory = directory
        self.location = str(directory / "files")

    async def get_source(self) -> CommandLine:
        nodes = (await self.client.retry_until_definitive("get_status", {})).response["nodes"]
        addresses = [node["address"] for node in nodes]
        return CommandLine(self.options.binary, addresses, self.client.config.credentials_directory)

    async def kill_command(self, command_line: CommandLine, delay_s: float, *arguments: str) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(command_line.run_command(*arguments), delay_s)

    async def complete_command(self, command_line: CommandLine, *arguments: str) -> Json:
        """Kills the first attempt, and returns the summary of the one that succeeds."""
        await self.kill_command(command_line, self.random.uniform(0.02, 0.5), *arguments)
        deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
        while True:
            exit_status, output = await command_line.run_command("--json", *arguments)
            if exit_status == 0:
                return dict(json.loads(next(line for line in output.splitlines() if line.startswith("{"))))
            if exit_status not in RETRYABLE_EXIT_STATUSES or time.monotonic() > deadline_s:
                raise CommandFailure(f"{arguments} exited with {exit_status}: {output[-1000:]}")
            await asyncio.sleep(0.5)

    async def read_contents(self, bucket: str) -> dict[str, Json]:
        entries = await scan_bucket(self.client, bucket, {})
        current = (entry for entry in entries if entry["is_latest"] and not entry["is_delete_marker"])
        return {entry["key"]: {name: entry[name] for name in CONTENT_FIELDS} for entry in current}

    async def change_key(self, bucket: str, key: str, expected: dict[str, Json]) -> None:
        """Makes writes that a restore must undo, and relocations that it must follow."""
        send_write, put = self.client.retry_until_definitive, build_put(self.random, bucket, key)
        target = {"bucket": bucket, "key": key}
        if key in expected and self.random.random() < 0.4:
            revision = (await send_write("get_object", target)).response["revision"]
            expected[key]["locations"] = build_put(self.random, bucket, key)["locations"]
            relocation = {"if_revision": revision, "locations": expected[key]["locations"]}
            await send_write("relocate_object", build_delete(bucket, key) | relocation)
        update = target | {"set": {"changed": "1"}, "request_id": generate_request_id(bucket, key)}
        writes = [("put_object", put), ("delete_object", build_delete(bucket, key)), ("update_metadata", update)]
        for write in self.random.sample(writes, self.random.randrange(3)):
            await send_write(*write)

    async def restore_elsewhere(self, summary: Json) -> None:
        """The target loses a zone during the restore."""
        start_ms, end_ms = (parse_time_ms(summary[name]) for name in ("start_time", "end_time"))
        restore = Restore(
            self.random.choice((start_ms, end_ms, *[self.random.randint(start_ms, end_ms)] * 4)), end_ms, []
        )
        cluster = Cluster(self.options.binary, 3, self.options.base_port, self.directory)
        try:
            await cluster.start()
            lost_node, *nodes = self.random.sample(cluster.nodes, 3)
            await asyncio.sleep(2)
            arguments = ["restore", self.location, "--as-of", format_time_ms(restore.as_of_ms)]
            arguments += ["--source-inventory", str(self.options.inventory_path)]
            # Without the target's inventory, the restore needs every node to store its recovery epoch.
            arguments += ["--inventory", str(self.directory / "cluster" / "inventory.toml")]
            command = asyncio.create_task(self.complete_command(cluster.get_command_line(), *arguments))
            await asyncio.wait([command], timeout=self.random.uniform(0.3, 3))
            lost_node.send_signal(signal.SIGKILL)
            await command
            config = ClientConfig({node.id: node.http_address for node in nodes})
            with contextlib.closing(Client(config, self.directory / "target.jsonl", "target")) as client:
                for bucket in FEATURE_BUCKETS:
                    restore.entries += await scan_bucket(client, bucket, {})
        finally:
            await asyncio.to_thread(cluster.stop)
        self.record.restores.append(restore)

    async def back_up_and_restore(self, hold_starts_s: list[float]) -> None:
        bucket, keys = f"undo-{self.random.randbytes(6).hex()}", list(map(str, range(UNDO_KEY_COUNT)))
        send_write = self.client.retry_until_definitive
        await send_write("create_bucket", {"bucket": bucket, "versioning": self.random.random() < 0.5})
        await asyncio.gather(*(send_write("put_object", build_put(self.random, bucket, key)) for key in keys[10:]))
        expected, source = await self.read_contents(bucket), await self.get_source()
        process_count, scan_interval = self.random.choice((1, 2)), self.random.choice(("10s", "1h"))
        backup = ("backup", self.location, "--hold", "1h", "--scan-interval", scan_interval)
        backups = [(*backup, f"--process-count={process_count}", f"--process-index={i}") for i in range(process_count)]
        await asyncio.gather(*(self.complete_command(source, *each) for each in backups))
        hold_starts_s.append(time.monotonic())

        await asyncio.sleep(CLOCK_TOLERANCE_MS / 1000)
        as_of = format_time_ms(get_time_ms())
        await asyncio.sleep(CLOCK_TOLERANCE_MS / 1000)
        changes = asyncio.gather(*(self.change_key(bucket, key, expected) for key in keys))
        for _ in range(2):
            delays_s = (self.random.uniform(1, FOLLOW_DURATION_S) for _ in backups)
            followers = zip(delays_s, backups, strict=True)
            await asyncio.gather(
                *(self.kill_command(source, delay_s, *each, "--follow") for delay_s, each in followers)
            )
        await changes
        source = await self.get_source()
        await asyncio.gather(*(self.complete_command(source, *each) for each in backups))

        undo = ("restore", self.location, "--bucket", bucket, "--as-of", as_of, "--delete-newer")
        summary = await self.complete_command(source, *undo)
        actual = await self.read_contents(bucket)
        if differences := [
            (key, actual.get(key), expected.get(key)) for key in keys if actual.get(key) != expected.get(key)
        ]:
            self.record.violations.append(
                Violation("restore", f"{undo} returned {summary}; differences: {differences}")
            )
        self.record.counts["restores_in_source"] += 1
        await self.restore_elsewhere(summary)

    async def release_holds(self) -> bool:
        """Returns True once no shard has a hold."""
        listing = (await self.client.retry_until_definitive("list_garbage_holds", {})).response
        hold_ids = [hold["hold_id"] for hold in listing["holds"] if hold["state"] != "released"]
        for hold_id in hold_ids:
            release = ("admin", "holds", "release", str(hold_id), "--accept-data-loss")
            await (await self.get_source()).run_command("--inventory", str(self.options.inventory_path), *release)
        return not hold_ids and listing["unconfirmed_shard_count"] == 0

    async def generate_load(self, is_stopped: Callable[[], bool]) -> None:
        while not is_stopped():
            self.directory.mkdir()
            start_s, violation_count = time.monotonic(), len(self.record.violations)
            hold_starts_s: list[float] = []
            try:
                await self.back_up_and_restore(hold_starts_s)
            except CommandFailure as failure:
                self.record.gaps.append((start_s, time.monotonic(), Violation("restore", str(failure))))
            self.record.holds += [(hold_start_s, time.monotonic()) for hold_start_s in hold_starts_s]
            await wait_until(self.release_holds, COMMAND_TIMEOUT_S, "every garbage hold is released")
            if len(self.record.violations) > violation_count:
                self.directory.rename(f"{self.directory}-{start_s:.0f}")
            shutil.rmtree(self.directory, ignore_errors=True)
            for _ in range(PAUSE_S):
                await asyncio.sleep(0 if is_stopped() else 1)
