"""Fault scenarios that add, repair, drain and remove nodes."""

import asyncio
import math
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial

from check_responses import list_shards
from cluster import Node, wait_until
from faults import RECOVERY_TIMEOUT_S
from history import Json, Outage
from restart_faults import RestartFaultInjector

DEFAULT_REPAIR_DELAYS = ("--node-repair-delay-s", "300", "--zone-repair-delay-s", "900")


class MembershipFaultInjector(RestartFaultInjector):
    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        return super().list_scenarios() | {
            "add_and_remove_nodes": self.add_and_remove_nodes,
            "repair_node": self.repair_node,
            "repair_zone": self.repair_zone,
            "drain_zone": self.drain_zone,
        }

    async def add_node(self, zone: str) -> Node:
        node = await self.cluster.add_node(zone)
        self.record_step("add", [node])
        self.outages.append(Outage(node.id, time.monotonic(), math.inf))
        self.client.addresses[node.id] = node.http_address
        return node

    async def disturb_moves(self, is_finished: Callable[[], bool]) -> None:
        """Kills or pauses up to three zones in turn."""
        for zone in self.shuffle_zones():
            await asyncio.sleep(self.random.uniform(0.5, 2))
            if is_finished():
                return
            await self.lose_zone_during_start(zone)

    async def decommission_nodes(self, nodes: list[Node]) -> None:
        """Kills `nodes` for good as soon as the command says that they can be stopped."""
        self.record_step("decommission", nodes)
        arguments = ("decommission", *(str(node.id) for node in nodes))
        await self.cluster.run_admin_command(*arguments, "--no-wait")
        for node in nodes:
            self.outages.append(Outage(node.id, time.monotonic(), math.inf))
        command = asyncio.create_task(self.cluster.run_admin_command(*arguments))
        await self.disturb_moves(command.done)
        await command
        self.stop_nodes(nodes, signal.SIGKILL)
        self.remove_nodes(nodes)

    def remove_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.cluster.remove_node(node)
            del self.client.addresses[node.id]

    async def add_and_remove_nodes(self) -> None:
        nodes = [await self.add_node(zone) for zone in "abc"]
        await self.disturb_moves(lambda: False)
        await self.cluster.run_admin_command("plan", "--wait")
        await self.wait_for_recovery()
        await self.decommission_nodes(nodes)

    async def replace_initial_nodes(self) -> None:
        """Replaces a node in two zones. `zonemeta dev` cannot reopen the cluster afterward."""
        old_nodes = [self.random.choice(zone) for zone in self.shuffle_zones()[:2]]
        for node in old_nodes:
            await self.add_node(node.zone)
        await self.wait_for_recovery()
        await self.decommission_nodes(old_nodes)

    async def wait_for_shards(self, condition: Callable[[Json], bool], name: str) -> None:
        async def is_satisfied() -> bool:
            call = await self.client.send_request("get_status", {})
            return call.status == 200 and all(map(condition, list_shards(call.response)))

        await wait_until(is_satisfied, RECOVERY_TIMEOUT_S, name)

    def has_spare_nodes(self) -> bool:
        return len(self.cluster.nodes) > 3

    async def repair_node(self) -> None:
        """A node returns with its disk after all of its replicas were rebuilt elsewhere."""
        node = self.random.choice(self.cluster.nodes)
        await self.cluster.run_admin_command("configure", "--node-repair-delay-s", "1")
        self.stop_nodes([node], signal.SIGKILL)
        await asyncio.sleep(6)
        if self.has_spare_nodes():
            await self.wait_for_shards(partial(excludes_voter, node.id), f"node {node.id} has no voter")
        await self.cluster.run_admin_command("configure", *DEFAULT_REPAIR_DELAYS)
        self.revive_nodes([node], signal.SIGKILL)

    async def repair_zone(self) -> None:
        """Extra copies must not vote: a second zone is lost while they exist."""
        lost_zone, second_zone, _ = self.shuffle_zones()
        await self.cluster.run_admin_command("configure", "--zone-repair-delay-s", "1")
        self.stop_nodes(lost_zone, signal.SIGKILL)
        await self.measure_write_availability(lost_zone)
        await asyncio.sleep(6)
        if self.has_spare_nodes():
            await self.wait_for_shards(lambda shard: bool(shard["learners"]), "every shard has an extra copy")
        self.stop_nodes(second_zone, signal.SIGKILL)
        await asyncio.sleep(1)
        self.revive_nodes(lost_zone, signal.SIGKILL)
        await self.measure_write_availability(second_zone, lost_zone)
        self.revive_nodes(second_zone, signal.SIGKILL)
        await self.cluster.run_admin_command("configure", *DEFAULT_REPAIR_DELAYS)

    async def drain_zone(self) -> None:
        """A drained zone must still take part in the failover of another."""
        drained_zone, lost_zone, _ = self.shuffle_zones()
        await self.cluster.run_admin_command("drain", "--zone", drained_zone[0].zone)
        self.stop_nodes(lost_zone, signal.SIGKILL)
        await self.measure_write_availability(lost_zone)
        self.revive_nodes(lost_zone, signal.SIGKILL)
        await self.cluster.run_admin_command("resume", "--zone", drained_zone[0].zone)


def excludes_voter(node_id: int, shard: Json) -> bool:
    return bool(shard["voters"]) and node_id not in shard["voters"]
