"""Fault scenarios of the network and of disk space. They require private namespaces."""

import asyncio
import contextlib
import math
import os
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import namespaces
from client import Client
from cluster import Cluster, Node
from history import Outage, Violation
from membership_faults import MembershipFaultInjector
from workload import build_put

MIB = 2**20
SMALL_DISK_FREE_BYTES = 600 * MIB
# Below the level at which puts are refused.
LOW_FREE_BYTES = 100 * MIB
FILTER_DURATION_S = 6


def drop_percentage(percent: int) -> str:
    return f"numgen random mod 100 < {percent} drop"


def limit_bandwidth(kib_per_s: int) -> str:
    return f"limit rate over {kib_per_s} kbytes/second drop"


def fill_disk(path: Path, free_bytes: int) -> None:
    """Creates the file `path`, which leaves at most `free_bytes`. The node's writes can make an attempt fail."""
    with path.open("wb") as file:
        while (excess_bytes := shutil.disk_usage(path).free - free_bytes) > 0:
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), path.stat().st_size, min(excess_bytes, 16 * MIB))


class ResourceFaultInjector(MembershipFaultInjector):
    def __init__(self, cluster: Cluster, client: Client, seed: int) -> None:
        super().__init__(cluster, client, seed)
        self.filter_statements: dict[int, str] = {}

    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        if not namespaces.enter_namespaces():
            return super().list_scenarios()
        return super().list_scenarios() | {
            "partition_zone": partial(self.degrade_network, ["drop"], None),
            "lose_packets": partial(
                self.degrade_network, [drop_percentage(20), drop_percentage(50)], drop_percentage(1)
            ),
            "congest_network": partial(
                self.degrade_network, [limit_bandwidth(1000), limit_bandwidth(200)], limit_bandwidth(8000)
            ),
            "fill_disk": self.exhaust_disk_space,
        }

    async def assign_group_ids(self) -> None:
        """Restarts the nodes that `zonemeta dev` started, so that each has a group ID of its own."""
        nodes = [node for node in self.cluster.nodes if not node.process]
        self.stop_nodes(nodes, signal.SIGKILL)
        self.revive_nodes(nodes, signal.SIGKILL)
        await self.wait_for_recovery()

    def filter_packets(self, nodes: list[Node], statement: str | None) -> None:
        """None removes the filters of `nodes`. HTTP is never filtered, so they must still answer their clients."""
        self.record_step(statement or "remove filter", nodes)
        for node in nodes:
            if statement:
                self.filter_statements[node.id] = statement
            else:
                del self.filter_statements[node.id]
        native_ports = {node.id: int(node.address.rpartition(":")[2]) for node in self.cluster.nodes}
        namespaces.set_packet_filters(self.filter_statements, native_ports)

    async def write_with_filter(self, nodes: list[Node], statement: str, lost_nodes: list[Node]) -> None:
        self.filter_packets(nodes, statement)
        end_s = time.monotonic() + FILTER_DURATION_S
        while time.monotonic() < end_s:
            await asyncio.gather(self.measure_write_availability(lost_nodes), asyncio.sleep(2))
        self.filter_packets(nodes, None)

    async def degrade_network(self, zone_statements: list[str], cluster_statement: str | None) -> None:
        """Applies each of `zone_statements` to one zone in turn, and then `cluster_statement` to all nodes."""
        await self.assign_group_ids()
        for zone, statement in zip(self.shuffle_zones(), zone_statements, strict=False):
            await asyncio.sleep(2)
            await self.write_with_filter(zone, statement, zone)
            await self.wait_for_recovery()
        if cluster_statement:
            await self.write_with_filter(self.cluster.nodes, cluster_statement, [])

    async def check_low_space(self, node: Node) -> None:
        """Every probed shard must serve reads, and some shard must refuse a put."""
        targets = list(self.probes.targets.values())
        send_request = self.client.send_request
        puts = await asyncio.gather(*(send_request("put_object", build_put(self.random, *each)) for each in targets))
        if not any(call.get_error_code() == "insufficient_storage" for call in puts):
            self.violations.append(Violation("full_disk", f"node {node.id} is nearly full, and no put was refused"))
        gets = await asyncio.gather(*(send_request("get_object", {"bucket": b, "key": key}) for b, key in targets))
        if failed_calls := [call for call in gets if not call.is_definitive()]:
            self.violations.append(Violation("full_disk", "a nearly full disk failed reads", failed_calls))

    async def move_data_directory(self, node: Node, move: Callable[[Path], None]) -> None:
        self.stop_nodes([node], signal.SIGKILL)
        await asyncio.to_thread(node.has_exited, 30_000)
        await asyncio.to_thread(move, node.data_directory)
        self.revive_nodes([node], signal.SIGKILL)

    async def exhaust_disk_space(self) -> None:
        """Another program fills a node's disk, first nearly and then completely."""
        node = self.random.choice(self.cluster.nodes)
        await self.move_data_directory(node, partial(namespaces.move_to_tmpfs, free_bytes=SMALL_DISK_FREE_BYTES))
        await self.wait_for_recovery()
        self.outages.append(Outage(node.id, time.monotonic(), math.inf, is_disk_full=True))
        paths = [node.data_directory / f"filler-{index}" for index in range(2)]
        self.record_step("fill nearly", [node])
        await asyncio.to_thread(fill_disk, paths[0], LOW_FREE_BYTES)
        await asyncio.sleep(2)
        await self.check_low_space(node)
        self.record_step("fill completely", [node])
        await asyncio.to_thread(fill_disk, paths[1], 0)
        await asyncio.sleep(8)
        self.record_step("free space", [node])
        for path in paths:
            path.unlink()
        # docs/operations/configuration.md requires a supervisor, because a node exits on an I/O error.
        if await asyncio.to_thread(node.has_exited, 500):
            self.events[-1]["exit_status"] = node.process and node.process.poll()
            self.revive_nodes([node], signal.SIGKILL)
        await self.wait_for_recovery()
        await asyncio.sleep(2)
        await self.measure_write_availability([])
        await self.move_data_directory(node, namespaces.move_from_tmpfs)
