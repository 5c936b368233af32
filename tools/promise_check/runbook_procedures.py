"""Scenarios that follow the procedures of docs/operations/runbook.md for a lost zone."""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable

from churn_faults import MIN_NODE_COUNT, ChurnInjector
from client import RunError
from cluster import Node, wait_until
from faults import RECOVERY_TIMEOUT_S

# The time in which started nodes finish every rollback check that needs no missing node.
START_DELAY_S = 8


class RunbookInjector(ChurnInjector):
    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        scenarios = super().list_scenarios()
        if len(self.cluster.nodes) >= MIN_NODE_COUNT:
            scenarios["cold_start"] = self.start_without_nodes
            scenarios["resize_during_outage"] = self.resize_during_outage
        return scenarios

    async def run_decommission(self, nodes: list[Node]) -> None:
        node_ids, start_s = [str(node.id) for node in nodes], time.monotonic()
        try:
            await asyncio.wait_for(self.cluster.run_admin_command("decommission", *node_ids), RECOVERY_TIMEOUT_S)
        except TimeoutError as error:
            raise RunError(f"the decommission of nodes {node_ids} took over {RECOVERY_TIMEOUT_S} s") from error
        self.events[-1]["decommission_s"] = round(time.monotonic() - start_s, 1)

    async def start_without_nodes(self) -> None:
        """All nodes lose power, and some nodes of one zone do not return."""
        zone = self.shuffle_zones()[0]
        missing_nodes = self.random.sample(zone, self.random.randint(1, len(zone) - 1))
        self.power_off_nodes(self.cluster.nodes)
        self.revive_nodes([node for node in self.cluster.nodes if node not in missing_nodes], signal.SIGKILL)
        await asyncio.sleep(START_DELAY_S)
        await self.waive_zone(missing_nodes)
        self.revive_nodes(missing_nodes, signal.SIGKILL)

    async def resize_during_outage(self) -> None:
        """Adds a node during an outage, lets it take replicas and standbys, and decommissions it."""
        lost_zone, other_zone, _ = self.shuffle_zones()
        self.power_off_nodes(lost_zone)
        await self.measure_write_availability(lost_zone)
        node = await self.add_node(other_zone[0].zone)
        await wait_until(node.is_ready, RECOVERY_TIMEOUT_S, f"node {node.id} is ready")
        await asyncio.sleep(40)
        status = await self.client.retry_until_definitive("get_status", {})
        for role in ("voters", "standbys"):
            self.events[-1][role] = sum(node.id in shard[role] for shard in status.response["shards"])
        await self.run_decommission([node])
        self.stop_nodes([node], signal.SIGKILL)
        self.remove_nodes([node])
        await self.measure_write_availability(lost_zone)
        self.revive_nodes(lost_zone, signal.SIGKILL)

    async def replace_zone(self) -> None:
        """Replaces a zone that never returns. `zonemeta dev` cannot reopen the cluster afterward."""
        lost_zone = self.shuffle_zones()[0]
        await self.begin_outage(lost_zone)
        for node in lost_zone:
            await self.add_node(node.zone)
        await self.run_decommission(lost_zone)
        self.remove_nodes(lost_zone)
