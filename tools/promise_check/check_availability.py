"""Checks write availability and recovery against faults that were applied by other means."""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from client import MAX_IDLE_S
from faults import RECOVERY_TIMEOUT_S, WRITE_AVAILABILITY_LIMIT_S
from history import Outage, Violation
from second_failures import SECOND_FAILURE_DELAY_S

# A start and an end.
Interval = tuple[float, float]
FAULT_KINDS = ("down", "isolated", "full")
MIN_ZONE_SIZE_FOR_SECOND_FAILURE = 3


@dataclass
class Fault:
    start_s: float
    end_s: float
    # A node that is `isolated` from its peers must still answer its clients. One that is `down` need not.
    # One whose disk is `full` need not either, and its shards may refuse writes.
    kind: str
    node_ids: list[int]


@dataclass
class Timeline:
    """What the monitor of an existing cluster observed. Times are CLOCK_MONOTONIC seconds."""

    zones: dict[int, str]
    # Unix time minus monotonic time.
    clock_offset_s: float
    # By node ID, the `/health` requests that got 200, in order.
    ready_intervals: dict[int, list[Interval]] = field(default_factory=dict)
    # By probe key: the start of its probing, each acknowledgement, and the end of its probing, in order.
    probe_times_s: dict[str, list[float]] = field(default_factory=dict)
    # By node ID, the times at which `get_status` listed it as a voter of no shard.
    repaired_times_s: dict[int, list[float]] = field(default_factory=dict)


def parse_faults(text: str, timeline: Timeline) -> list[Fault]:
    """Parses lines of `START END KIND NODE_ID...` in Unix seconds. `#` starts a comment."""
    faults = []
    for line_number, line in enumerate(text.splitlines(), 1):
        if not (fields := line.partition("#")[0].split()):
            continue
        try:
            start_s, end_s = (float(value) - timeline.clock_offset_s for value in fields[:2])
            fault = Fault(start_s, end_s, fields[2], [int(value) for value in fields[3:]])
        except (ValueError, IndexError):
            fault = None
        if not (
            fault
            and -math.inf < fault.start_s <= fault.end_s < math.inf
            and fault.kind in FAULT_KINDS
            and fault.node_ids
            and set(fault.node_ids) <= set(timeline.zones)
        ):
            raise ValueError(
                f"line {line_number} is {line!r:.100}; expected START END KIND NODE_ID..., with START <= END, "
                f"KIND in {FAULT_KINDS} and each NODE_ID in {sorted(timeline.zones)}"
            )
        faults.append(fault)
    return faults


def find_recovery(timeline: Timeline, fault: Fault, node_id: int) -> Outage:
    """Extends `fault` until the node is ready again."""
    intervals = timeline.ready_intervals[node_id]
    index = bisect.bisect_left(intervals, (fault.end_s, fault.end_s))
    end_s = intervals[index][1] if index < len(intervals) else math.inf
    return Outage(node_id, fault.start_s, end_s, is_disk_full=fault.kind == "full")


def list_client_outages(timeline: Timeline, faults: list[Fault]) -> list[Outage]:
    """A power loss closes no connection, so a client finds its idle ones broken for up to MAX_IDLE_S."""
    outages = [find_recovery(timeline, f, node_id) for f in faults if f.kind != "isolated" for node_id in f.node_ids]
    return [replace(each, end_s=max(each.end_s, each.start_s + MAX_IDLE_S)) for each in outages]


def is_tolerated(timeline: Timeline, outage: Outage, outages: list[Outage]) -> bool:
    """True if `outage` is a second failure: all other unrepaired ones are in one zone, and at least 30 s older."""
    others = [
        other
        for other in outages
        if other is not outage
        and other.start_s <= outage.start_s < other.end_s
        and not any(other.start_s < t < outage.start_s for t in timeline.repaired_times_s.get(other.node_id, ()))
    ]
    return (
        min(Counter(timeline.zones.values()).values()) >= MIN_ZONE_SIZE_FOR_SECOND_FAILURE
        and len({timeline.zones[other.node_id] for other in others}) <= 1
        and all(other.start_s + SECOND_FAILURE_DELAY_S <= outage.start_s for other in others)
    )


def list_exempt_intervals(timeline: Timeline, faults: list[Fault]) -> list[Interval]:
    """Returns the disjoint intervals, in order, in which writes may fail.

    In those, a disk was full, or nodes of two zones had not recovered from faults and the later one is not tolerated.
    """
    outages = [find_recovery(timeline, fault, node_id) for fault in faults for node_id in fault.node_ids]
    overlaps = {
        (later.start_s, min(earlier.end_s, later.end_s))
        for later in outages
        if not is_tolerated(timeline, later, outages)
        for earlier in outages
        if earlier.start_s <= later.start_s and timeline.zones[earlier.node_id] != timeline.zones[later.node_id]
    }
    overlaps |= {(outage.start_s, outage.end_s) for outage in outages if outage.is_disk_full}
    merged: list[Interval] = []
    for start_s, end_s in sorted(overlaps):
        if merged and start_s <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end_s)
        elif start_s < end_s:
            merged.append((start_s, end_s))
    return merged


def subtract_intervals(start_s: float, end_s: float, excluded: list[Interval]) -> Iterator[Interval]:
    for excluded_start_s, excluded_end_s in excluded:
        if excluded_start_s < end_s and start_s < excluded_end_s:
            if start_s < excluded_start_s:
                yield start_s, excluded_start_s
            start_s = excluded_end_s
    if start_s < end_s:
        yield start_s, end_s


def list_write_gaps(timeline: Timeline, faults: list[Fault]) -> Iterator[tuple[float, float, str]]:
    """Yields the length, start and key of each time without an acknowledged probe outside the exempt intervals."""
    exempt_intervals = list_exempt_intervals(timeline, faults)
    for key, times_s in timeline.probe_times_s.items():
        for gap in itertools.pairwise(times_s):
            for start_s, end_s in subtract_intervals(*gap, exempt_intervals):
                yield end_s - start_s, start_s, key


def list_recovery_times(timeline: Timeline, faults: list[Fault]) -> Iterator[tuple[float, float, int]]:
    """Yields the time from the end of each fault to the readiness of each of its nodes, that end, and the node."""
    for fault in faults:
        for node_id in fault.node_ids:
            yield find_recovery(timeline, fault, node_id).end_s - fault.end_s, fault.end_s, node_id


def check_availability(timeline: Timeline, faults: list[Fault]) -> Iterator[Violation]:
    for length_s, start_s, key in list_write_gaps(timeline, faults):
        if length_s > WRITE_AVAILABILITY_LIMIT_S:
            unix_s = start_s + timeline.clock_offset_s
            yield Violation("availability", f"{key!r} acknowledged no write for {length_s:.1f} s from {unix_s:.1f}")
    for length_s, end_s, node_id in list_recovery_times(timeline, faults):
        if length_s > RECOVERY_TIMEOUT_S:
            unix_s = end_s + timeline.clock_offset_s
            yield Violation("recovery", f"node {node_id} was not ready for {length_s:.1f} s from {unix_s:.1f}")
