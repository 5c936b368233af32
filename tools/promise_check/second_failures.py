"""Fault scenarios in which further nodes fail during a zone's outage, as docs/design/standbys.md allows."""

import asyncio
import shutil
import signal
from collections.abc import Awaitable, Callable
from functools import partial

import disk_damage
from cluster import Node, wait_until
from faults import RECOVERY_TIMEOUT_S
from membership_faults import excludes_voter
from namespaces import enter_namespaces
from resource_faults import ResourceFaultInjector
from restart_faults import RECONFIGURATION_DELAY_S

# From this time into a zone's outage, one more node may fail.
SECOND_FAILURE_DELAY_S = 30


class SecondFailureInjector(ResourceFaultInjector):
    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        scenarios = super().list_scenarios()
        for actions, is_restoring in (
            (("kill", "wipe"), True),
            (("wipe", "restart"), False),
            (("restart", "kill"), True),
            (("partition", "kill"), False),
        ):
            if "partition" not in actions or enter_namespaces():
                scenarios[f"{actions[0]}_second_node"] = partial(self.fail_survivors, actions, is_restoring)
        return scenarios

    def fail_node(self, node: Node, action: str) -> Callable[[], None] | None:
        """Returns the function that reverts `action`, or None if the node is already starting again."""
        if action == "partition":
            self.filter_packets([node], "drop")
            return partial(self.filter_packets, [node], None)
        self.stop_nodes([node], signal.SIGKILL)
        if action == "kill":
            return partial(self.revive_nodes, [node], signal.SIGKILL)
        if action == "wipe":
            self.restart_with_damage(node, partial(disk_damage.empty_directory, node.data_directory))
        else:
            self.revive_nodes([node], signal.SIGKILL)
        return None

    async def fail_survivors(self, actions: tuple[str, ...], is_restoring: bool) -> None:
        """Applies each of `actions` to a survivor, after the repair of the previous one.

        The lost zone then returns with old disks if `is_restoring`, and otherwise with empty ones.
        """
        if "partition" in actions:
            await self.assign_group_ids()
        lost_zone = self.shuffle_zones()[0]
        if not self.has_spare_nodes():
            await self.lose_quorum(lost_zone, actions[0])
            return
        if is_restoring:
            await self.back_up_disks(lost_zone)
        await self.begin_outage(lost_zone)
        lost_nodes, reverts = list(lost_zone), []
        for action in actions:
            node = self.random.choice([node for node in self.cluster.nodes if node not in lost_nodes])
            revert = self.fail_node(node, action)
            await self.measure_write_availability([*lost_nodes, node])
            if revert:
                lost_nodes.append(node)
                reverts.append(revert)
                await self.wait_for_shards(partial(excludes_voter, node.id), f"node {node.id} has no voter")
            for other in self.cluster.nodes:
                if other not in lost_nodes:
                    await wait_until(other.is_ready, RECOVERY_TIMEOUT_S, f"node {other.id} is ready")
            self.record_step("repaired", [node])
            await asyncio.sleep(RECONFIGURATION_DELAY_S)
        for node in lost_zone:
            if is_restoring:
                disk_damage.restore_directory(node.data_directory, node.data_directory.with_name("backup"))
            else:
                disk_damage.empty_directory(node.data_directory)
        self.revive_nodes(lost_zone, signal.SIGKILL)
        await asyncio.sleep(2)
        await self.measure_write_availability(lost_nodes)
        for revert in reverts:
            revert()

    async def back_up_disks(self, nodes: list[Node]) -> None:
        self.stop_nodes(nodes, signal.SIGSTOP)
        await asyncio.sleep(0.2)
        for node in nodes:
            await asyncio.to_thread(shutil.copytree, node.data_directory, node.data_directory.with_name("backup"))
        self.revive_nodes(nodes, signal.SIGSTOP)
        await self.wait_for_recovery()
        await asyncio.sleep(2)

    async def begin_outage(self, zone: list[Node]) -> None:
        self.stop_nodes(zone, signal.SIGKILL)
        delay = asyncio.create_task(asyncio.sleep(SECOND_FAILURE_DELAY_S))
        await asyncio.gather(self.measure_write_availability(zone), asyncio.sleep(SECOND_FAILURE_DELAY_S - 3))
        await self.probes.refresh_targets()
        await delay

    async def lose_quorum(self, lost_zone: list[Node], action: str) -> None:
        """Three nodes have no standbys, so shards may wait until the zone returns. No answer may be wrong."""
        await self.begin_outage(lost_zone)
        node = self.random.choice([node for node in self.cluster.nodes if node not in lost_zone])
        revert = self.fail_node(node, action)
        await asyncio.sleep(4)
        self.revive_nodes(lost_zone, signal.SIGKILL)
        await asyncio.sleep(2)
        if revert:
            revert()
