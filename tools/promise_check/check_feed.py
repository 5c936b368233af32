"""Compares what consumers of the change feed read, and what restores yield, with the changes of the reference model."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from history import Json, Violation, parse_time_ms
from object_model import CONTENT_FIELDS, contains_fields

# How far `committed_at` may be from the interval of its write, if all nodes have this machine's clock.
CLOCK_TOLERANCE_MS = 1000
CHANGE_FIELDS = ("type", "version", "is_latest", "is_delete_marker", "replaced_version")
RECORD_FIELDS = ("version", "revision", *CONTENT_FIELDS)

# A bucket and a key.
Target = tuple[str, str]


@dataclass
class ExpectedChange:
    body: Json
    # Bounds of `committed_at`. They are equal once a consumer has read the change.
    earliest_ms: int
    latest_ms: int


@dataclass
class FeedRead:
    """One consumer's pass over the partitions of `buckets`, until a gap or the end of the run."""

    buckets: list[str]
    start_time_ms: int
    # By partition.
    cursors: dict[str, str]
    resolved_times_ms: dict[str, int] = field(default_factory=dict)
    # The `committed_at` and the `describe_change` of each change.
    changes: dict[Target, list[tuple[int, str]]] = field(default_factory=lambda: defaultdict(list))

    def get_resolved_time_ms(self) -> int:
        return min(self.resolved_times_ms.get(partition, 0) for partition in self.cursors)

    def add_page(self, partition: str, page: Json) -> Iterator[str]:
        """Yields a message for each change whose time is impossible."""
        resolved_ms = self.resolved_times_ms.get(partition, self.start_time_ms - 1)
        for change in (change for change in page["changes"] if change["bucket"] in self.buckets):
            time_ms, earlier = parse_time_ms(change["committed_at"]), self.changes[change["bucket"], change["key"]]
            if time_ms <= resolved_ms:
                yield f"{change} follows a resolved_time or precedes a start_time of {resolved_ms}"
            if earlier and time_ms < earlier[-1][0]:
                yield f"the committed_at of {change} is below that of its predecessor {earlier[-1]}"
            earlier.append((time_ms, describe_change(change)))
        self.cursors[partition] = page["cursor"]
        self.resolved_times_ms[partition] = max(resolved_ms, parse_time_ms(page["resolved_time"]))


@dataclass
class Restore:
    """The versions that a restore into an empty cluster has created."""

    as_of_ms: int
    backup_end_ms: int
    entries: list[Json]


def describe_change(change: Json) -> str:
    records = (change.get(name) for name in ("record", "promoted_record"))
    fields = [change.get(name) for name in CHANGE_FIELDS]
    return json.dumps([*fields, *(each and [each[name] for name in RECORD_FIELDS] for each in records)], sort_keys=True)


def match_changes(actual: list[tuple[int, str]], expected: list[ExpectedChange], read: FeedRead) -> str:
    """Returns the reason why `actual` is not the part of `expected` that `read` covers, or else narrows their times."""
    descriptions = [describe_change(change.body) for change in expected]
    start = descriptions.index(actual[0][1]) if actual and actual[0][1] in descriptions else 0
    if [description for _, description in actual] != descriptions[start : start + len(actual)]:
        return "the changes are not consecutive committed ones"
    for index, change in enumerate(expected):
        if start <= index < start + len(actual):
            time_ms = actual[index - start][0]
            if not change.earliest_ms <= time_ms <= change.latest_ms:
                return f"committed_at {time_ms} is outside the bounds of {change}"
            change.earliest_ms = change.latest_ms = time_ms
        elif read.start_time_ms <= change.earliest_ms and change.latest_ms <= read.get_resolved_time_ms():
            return f"{change} is missing"
    return ""


def check_feed(reads: list[FeedRead], changes: dict[Target, list[ExpectedChange]]) -> Iterator[Violation]:
    """The reads with the highest resolved times come first, so that the others are compared with exact times."""
    for read in sorted(reads, key=FeedRead.get_resolved_time_ms, reverse=True):
        for target in {*read.changes, *(target for target in changes if target[0] in read.buckets)}:
            actual, expected = read.changes.get(target, []), changes.get(target, [])
            if reason := match_changes(actual, expected, read):
                yield Violation("change_feed", f"{target}: {reason}; read {actual}, expected {expected}")


def replay_changes(changes: list[ExpectedChange]) -> dict[int, Json]:
    versions: dict[int, Json] = {}
    for body in (change.body for change in changes):
        versions.pop(body["version"] if body["type"] == "delete_version" else body.get("replaced_version") or 0, None)
        if body["record"]:
            versions[body["version"]] = body["record"]
        elif body["type"] == "delete" and body["is_delete_marker"]:
            versions[body["version"]] = {"version": body["version"], "is_delete_marker": True}
    return versions


def split_locations(locations: list[Json], separators: list[Json]) -> list[list[Json]]:
    runs: list[list[Json]] = [[]]
    for location in locations:
        if location in separators:
            runs.append([])
        else:
            runs[-1].append(location)
    return runs


def map_locations(locations: list[Json], before: list[Json], after: list[Json]) -> list[Json]:
    """Applies another version's relocation. Its kept locations, and equal lengths, show which bytes correspond."""
    if locations == before:
        return after
    kept = [location for location in before if location in after]
    if kept != [location for location in after if location in before]:
        return locations
    mapped = list(locations)
    for old_run, new_run in zip(split_locations(before, kept), split_locations(after, kept), strict=True):
        old_lengths, new_lengths = ([location.get("length") for location in run] for run in (old_run, new_run))
        if old_lengths == new_lengths and None not in old_lengths:
            mapped = [new_run[old_run.index(each)] if each in old_run else each for each in mapped]
        elif old_run and new_run:
            for index in reversed(range(len(mapped))):
                if mapped[index : index + len(old_run)] == old_run:
                    mapped[index : index + len(old_run)] = new_run
    return mapped


def matches_restored_version(
    entry: Json, changes: list[ExpectedChange], earlier_count: int, backup_end_ms: int
) -> bool:
    """The version has the locations of its last relocation in the backup. The files can hold some after their end.

    Once the source has removed it, it follows the relocations of versions that share its locations.
    """
    candidates = [replay_changes(changes[:earlier_count])[entry["version"]]]
    for index, change in enumerate(changes[earlier_count:], earlier_count):
        if change.body["type"] != "relocate":
            continue
        record, relocated, versions = candidates[-1], change.body["record"], replay_changes(changes[:index])
        if relocated["version"] == record["version"]:
            record = record | {name: relocated[name] for name in ("revision", "locations")}
        elif record["version"] not in versions and record.get("locations"):
            before = versions[relocated["version"]]["locations"]
            record = record | {"locations": map_locations(record["locations"], before, relocated["locations"])}
        candidates = [record] if change.latest_ms <= backup_end_ms else [*candidates, record]
    return any(contains_fields(entry, candidate) for candidate in candidates)


def matches_restored_key(entries: list[Json], changes: list[ExpectedChange], restore: Restore) -> bool:
    for count in range(len(changes) + 1):
        earlier, later = changes[:count], changes[count:]
        earliest_ms = earlier[-1].earliest_ms if earlier else 0
        versions = replay_changes(earlier) if earliest_ms <= restore.as_of_ms else None
        if (
            versions is not None
            and restore.as_of_ms < (later[0].latest_ms if later else math.inf)
            and sorted(entry["version"] for entry in entries) == sorted(versions)
            and all(matches_restored_version(entry, changes, count, restore.backup_end_ms) for entry in entries)
        ):
            return True
    return False


def check_restore(restore: Restore, changes: dict[Target, list[ExpectedChange]]) -> Iterator[Violation]:
    entries: dict[Target, list[Json]] = defaultdict(list)
    for entry in restore.entries:
        entries[entry["bucket"], entry["key"]].append(entry)
    for target in {*entries, *changes}:
        if not matches_restored_key(entries[target], changes.get(target, []), restore):
            times = f"as of {restore.as_of_ms}, from a backup until {restore.backup_end_ms}"
            yield Violation("restore", f"{target} is {entries[target]} {times}; changes: {changes.get(target)}")
