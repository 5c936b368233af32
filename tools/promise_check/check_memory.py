"""Checks the resident memory of nodes against their limit, and that requests release their reservations."""

import asyncio
import contextlib
import re
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, Node
from history import Json, Violation
from metrics import read_metric

SAMPLE_INTERVAL_S = 0.25
RELEASE_TIMEOUT_S = 30
# These outlive the requests.
LASTING_CLASSES = ("catalog", "directory_caches", "http_connections")


def read_peak_memory_mib(node: Node) -> float:
    """Returns 0 if the process has exited."""
    with contextlib.suppress(OSError, IndexError):
        pid = re.findall(r"^Pid:\s+(\d+)", Path(f"/proc/self/fdinfo/{node.pidfd}").read_text(), re.MULTILINE)[0]
        return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024
    return 0


async def check_peak_memory(
    cluster: Cluster, limit_mib: int | None, is_stopped: Callable[[], bool], statistics: Json
) -> list[Violation]:
    """Covers the initial nodes, because only they have the limit."""
    if not limit_mib:
        return []
    initial_ids = {node.id for node in cluster.nodes}
    peak_mib, peak_node_id = 0.0, 0
    while not is_stopped():
        samples = [(read_peak_memory_mib(node), node.id) for node in cluster.nodes if node.id in initial_ids]
        peak_mib, peak_node_id = max([(peak_mib, peak_node_id), *samples])
        await asyncio.sleep(SAMPLE_INTERVAL_S)
    statistics["peak_memory_mib"] = round(peak_mib)
    message = f"node {peak_node_id} had {peak_mib:.0f} MiB resident; expected at most memory_mib={limit_mib}"
    return [] if 0 < peak_mib <= limit_mib else [Violation("memory", message)]


async def check_released_memory(http_addresses: list[str]) -> list[Violation]:
    """Must follow the end of the load."""
    deadline_s = time.monotonic() + RELEASE_TIMEOUT_S
    violations = []
    for address in http_addresses:
        while True:
            used_bytes = await read_metric(address, "zonemeta_memory_used_bytes")
            held = {k: v for k, v in used_bytes.items() if v and not any(name in k for name in LASTING_CLASSES)}
            if not held or time.monotonic() > deadline_s:
                break
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        if held:
            violations.append(Violation("memory", f"{address} holds {held} without a request; expected 0"))
    return violations
