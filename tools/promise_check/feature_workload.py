"""Feed consumers, scans, partition collectors and usage, beside writes whose effects the reference model knows."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from check_feed import CLOCK_TOLERANCE_MS, RECORD_FIELDS, ExpectedChange, FeedRead, Restore, Target
from client import Client, RunError
from history import Json, Violation, format_time_ms, get_time_ms
from model_workload import ROUNDS_PER_KEY, VOLUME_COUNT, ModelRecord, ModelWorkload, generate_model_key
from object_model import KeyState, collect_blob_ids

FEATURE_BUCKETS = {"feature-plain": False, "feature-versioned": True}
CONCURRENT_KEY_COUNT = 10
SPLIT_INTERVAL_S = 8
SCANNED_ENTRIES_PER_S = 500
DRAIN_TIMEOUT_S = 120

# A bucket, a key, and a version or a part's checksum.
EntryId = tuple[str, str, int | str]


@dataclass
class FeatureRecord(ModelRecord):
    changes: dict[Target, list[ExpectedChange]] = field(default_factory=lambda: defaultdict(list))
    finished_reads: list[FeedRead] = field(default_factory=list)
    open_reads: list[FeedRead] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    holds: list[tuple[float, float]] = field(default_factory=list)
    # Each has the start and the end of a job that a gap in the feed has ended. Only a full disk excuses that.
    gaps: list[tuple[float, float, Violation]] = field(default_factory=list)
    # Completed checks by name.
    counts: Counter[str] = field(default_factory=Counter)


def compute_usage(states: Iterable[KeyState]) -> Json:
    usage = dict.fromkeys(("object_count", "object_bytes", "noncurrent_count", "noncurrent_bytes"), 0)
    usage |= {"delete_marker_count": 0, "upload_bytes": 0}
    for state in states:
        usage["upload_bytes"] += sum(part["size"] for parts in state.uploads.values() for part in parts.values())
        for version, entry in state.versions.items():
            if entry["is_delete_marker"]:
                usage["delete_marker_count"] += 1
            else:
                kind = "object" if version == max(state.versions) else "noncurrent"
                usage[f"{kind}_count"] += 1
                usage[f"{kind}_bytes"] += entry["size"]
    return usage


def list_entry_ids(target: Target, state: KeyState) -> set[EntryId]:
    checksums = [part["checksum"] for parts in state.uploads.values() for part in parts.values()]
    return {(*target, each) for each in (*state.versions, *checksums)}


def list_blob_ids(state: KeyState, volume_ids: list[int]) -> set[str]:
    return {location["blob_id"] for location in state.list_locations() if location["volume_id"] in volume_ids}


async def list_partitions(client: Client, bucket: str | None, max_count: int) -> list[str]:
    call = await client.retry_until_definitive("list_partitions", {"bucket": bucket, "max_count": max_count})
    return list(call.response["partitions"])


async def scan_bucket(client: Client, bucket: str, options: Json) -> list[Json]:
    partitions = await list_partitions(client, bucket, client.random.choice((1, 3, 100)))
    scans = (client.list_entries("scan_objects", {"partition": each} | options, "entries") for each in partitions)
    return [entry for entries in await asyncio.gather(*scans) for entry in entries]


class FeatureWorkload(ModelWorkload):
    record: FeatureRecord

    def __init__(self, client: Client, bulk_client: Client, record: FeatureRecord) -> None:
        """`bulk_client` makes the calls whose responses are too large to be loaded together."""
        super().__init__(client, record)
        self.bulk_client = bulk_client
        self.running_rounds: set[asyncio.Task[bool]] = set()

    async def run_round(self, bucket: str, key: str) -> bool:
        start_ms = get_time_ms() - CLOCK_TOLERANCE_MS
        if is_explained := await super().run_round(bucket, key):
            bounds = (start_ms, get_time_ms() + CLOCK_TOLERANCE_MS)
            bodies = self.record.states[bucket, key].changes
            self.record.changes[bucket, key] += [ExpectedChange(body, *bounds) for body in bodies]
        return is_explained

    async def write_key(self, is_stopped: Callable[[], bool]) -> None:
        """Half of the keys are old, so that their rows are in tables and in the children of splits."""
        bucket, key = self.random.choice(list(FEATURE_BUCKETS)), generate_model_key(self.random)
        if len(self.record.states) > 100 and self.random.random() < 0.5:
            bucket, key = self.idle_targets.pop(self.random.randrange(len(self.idle_targets)))
        self.record.states.setdefault((bucket, key), KeyState(FEATURE_BUCKETS[bucket]))
        for _ in range(self.random.randint(ROUNDS_PER_KEY // 2, ROUNDS_PER_KEY)):
            await asyncio.sleep(0.1)
            task = asyncio.create_task(self.run_round(bucket, key))
            self.running_rounds.add(task)
            task.add_done_callback(self.running_rounds.discard)
            if not await task or is_stopped():
                return

    async def write_keys(self, is_stopped: Callable[[], bool]) -> None:
        """Checks the usage after each group of keys, while no write is in progress."""
        while not is_stopped():
            self.idle_targets = list(self.record.states)
            await asyncio.gather(*(self.write_key(is_stopped) for _ in range(CONCURRENT_KEY_COUNT)))
            await asyncio.gather(*map(self.check_usage, FEATURE_BUCKETS))

    async def check_usage(self, bucket: str) -> None:
        for prefix in ("", f"{self.random.randrange(16):x}"):
            call = await self.client.retry_until_definitive("get_usage", {"bucket": bucket, "prefix": prefix or None})
            states = self.record.states.items()
            expected = compute_usage(s for (name, key), s in states if name == bucket and key.startswith(prefix))
            if call.response != expected:
                self.record.violations.append(Violation("usage", f"expected {expected}", [call]))
            self.record.counts["usage"] += 1

    async def split_shards(self, is_stopped: Callable[[], bool]) -> None:
        while not is_stopped():
            await asyncio.sleep(self.random.uniform(0, 2 * SPLIT_INTERVAL_S))
            request = {"bucket": self.random.choice(list(FEATURE_BUCKETS)), "key": generate_model_key(self.random)}
            await self.client.send_request("split_shard", request)

    def check_scanned_entry(self, entry: Json, initial: KeyState | None) -> None:
        """`initial` is the key's state before the scan."""
        target = (entry["bucket"], entry["key"])
        if "upload_id" in entry:
            is_committed = collect_blob_ids(entry) <= self.record.blobs.keys()
        else:
            bodies = (
                change.body for change in self.record.changes[target] if change.body["version"] == entry["version"]
            )
            is_committed = any(
                all(body["record"][name] == entry[name] for name in RECORD_FIELDS)
                if body["record"]
                else body["is_delete_marker"] and entry["is_delete_marker"]
                for body in bodies
            )
            if initial and entry["version"] <= initial.highest_version:
                known = initial.versions.get(entry["version"])
                is_committed &= known is not None and known.get("revision", 0) <= entry["revision"]
        if not is_committed:
            self.report_violation("scans", f"{entry} was never committed, or was replaced before the scan")

    async def check_scan(self, bucket: str, volume_ids: list[int]) -> int:
        """Returns the number of entries. No entry or blob returns once it is gone, so those in both states lasted."""
        initial = {target: state for target, state in self.record.states.items() if target[0] == bucket}
        max_entries = self.random.choice((1 + len(initial) // 20, 1000))
        options = {"volume_ids": volume_ids or None, "max_entries": min(max_entries, 1000)}
        entries = await scan_bucket(self.bulk_client, bucket, options)
        await asyncio.gather(*self.running_rounds)
        counts = Counter((e["bucket"], e["key"], e.get("version") or e["checksum"]) for e in entries)
        if repeated_ids := [entry_id for entry_id, count in counts.items() if count > 1]:
            self.report_violation("scans", f"a scan with {options} repeats {repeated_ids}")
        reported_keys = {entry["key"] for entry in entries}
        for target, state in initial.items():
            final = self.record.states[target]
            if volume_ids:
                is_referenced = list_blob_ids(state, volume_ids) & list_blob_ids(final, volume_ids)
                missing = is_referenced and target[1] not in reported_keys
            else:
                missing = bool((list_entry_ids(target, state) & list_entry_ids(target, final)) - counts.keys())
            if missing:
                self.report_violation("scans", f"a scan with {options} omits entries of {target}: {state}, {final}")
        for entry in entries:
            self.check_scanned_entry(entry, initial.get((bucket, entry["key"])))
        self.record.counts.update(scans=1, scanned_entries=len(entries))
        return len(entries)

    async def scan_buckets(self, is_stopped: Callable[[], bool]) -> None:
        while not is_stopped():
            volume_ids = self.random.sample(range(1, VOLUME_COUNT + 1), self.random.choice((0, 1)))
            entry_count = await self.check_scan(self.random.choice(list(FEATURE_BUCKETS)), volume_ids)
            await asyncio.sleep(0.3 + entry_count / SCANNED_ENTRIES_PER_S)

    async def collect_partitions(self, bucket: str, is_stopped: Callable[[], bool]) -> None:
        """Runs one collector per partition. They keep their partitions through all splits and moves."""
        partitions = await list_partitions(self.client, bucket, 3)
        await asyncio.gather(*(self.collect_garbage(bucket, is_stopped, {"partition": each}) for each in partitions))

    async def start_read(self, bucket: str | None, start_time_ms: int) -> FeedRead:
        partitions = await list_partitions(self.bulk_client, bucket, 2)
        return FeedRead([bucket] if bucket else list(FEATURE_BUCKETS), start_time_ms, dict.fromkeys(partitions, ""))

    async def read_partition(self, read: FeedRead, partition: str, is_finished: Callable[[], bool]) -> bool:
        """Returns False at a gap. It discards some pages, as a consumer does that restarts from its stored cursor."""
        while not is_finished():
            position = {"cursor": read.cursors[partition]}
            if not position["cursor"]:
                position = {"start_time": format_time_ms(read.start_time_ms)} if read.start_time_ms else {}
            max_changes = self.random.choice((0, 1, 7, 1000, 1000))
            request = {"partition": partition, "max_changes": max_changes, "wait_ms": 200, "timeout_ms": 5000}
            call = await self.bulk_client.retry_until_definitive("read_changes", request | position)
            if call.status != 200:
                age_s = (get_time_ms() - read.resolved_times_ms.get(partition, read.start_time_ms)) / 1000
                violation = Violation("change_feed", "a cursor expired within the retention", [call])
                self.record.gaps.append((call.end_s - age_s, call.end_s, violation))
                return False
            if self.random.random() < 0.9:
                for message in read.add_page(partition, call.response):
                    self.record.violations.append(Violation("change_feed", message, [call]))
            if len(call.response["changes"]) < max_changes:
                await asyncio.sleep(0.1)
        return True

    async def continue_read(self, read: FeedRead, is_finished: Callable[[], bool]) -> bool:
        """Returns False at a gap in any partition."""
        gap_count = len(self.record.gaps)

        def has_ended() -> bool:
            return is_finished() or len(self.record.gaps) > gap_count

        await asyncio.gather(*(self.read_partition(read, partition, has_ended) for partition in read.cursors))
        return len(self.record.gaps) == gap_count

    async def consume_feed(self, bucket: str | None, is_stopped: Callable[[], bool]) -> None:
        """Reads the partitions of `bucket`, or those of all buckets."""
        read = await self.start_read(bucket, 0)
        while not await self.continue_read(read, is_stopped):
            self.record.finished_reads.append(read)
            read = await self.start_read(bucket, get_time_ms())
        self.record.open_reads.append(read)

    async def drain_feed(self, read: FeedRead) -> None:
        end_ms, deadline_s = get_time_ms() + CLOCK_TOLERANCE_MS, time.monotonic() + DRAIN_TIMEOUT_S
        await self.continue_read(read, lambda: read.get_resolved_time_ms() > end_ms or time.monotonic() > deadline_s)
        if time.monotonic() > deadline_s:
            raise RunError(f"the feed of {read.buckets} is not resolved after {DRAIN_TIMEOUT_S} s")
        self.record.finished_reads.append(read)

    async def generate_load(self, is_stopped: Callable[[], bool]) -> None:
        await asyncio.gather(
            self.write_keys(is_stopped),
            self.split_shards(is_stopped),
            self.scan_buckets(is_stopped),
            *(self.collect_partitions(bucket, is_stopped) for bucket in FEATURE_BUCKETS),
            *(self.consume_feed(bucket, is_stopped) for bucket in (*FEATURE_BUCKETS, None)),
        )

    async def read_back(self) -> None:
        """Also reads the whole feed again, and a random part of it."""
        await self.compare_states()
        for bucket in FEATURE_BUCKETS:
            await self.check_usage(bucket)
            await self.check_scan(bucket, [])
            for partition in await list_partitions(self.client, bucket, 100):
                await self.client.list_entries("list_garbage", {"partition": partition, "min_age_ms": 0}, "entries")
        # Without a `start_time`, a read would skip what a full disk has removed.
        times_ms = [change.earliest_ms for changes in self.record.changes.values() for change in changes]
        new_reads = [await self.start_read(None, time_ms) for time_ms in (min(times_ms), self.random.choice(times_ms))]
        for read in (*self.record.open_reads, *new_reads):
            await self.drain_feed(read)
