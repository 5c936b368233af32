"""Fault scenarios that restart nodes while a zone is down: when shards must wait for it, and when they must not."""

import asyncio
import shutil
import signal
from collections.abc import Awaitable, Callable
from functools import partial

import disk_damage
from cluster import Node, wait_until
from faults import RECOVERY_TIMEOUT_S, FaultInjector
from history import Json, Violation
from shard_probes import Target
from workload import build_put

# From this time into an outage, no reboot of one survivor makes a shard wait.
SURVIVOR_RESTART_DELAY_S = 5
# A node that has been down for this long can return after the failure of another zone.
LATER_FAILURE_DELAY_S = 3
# A split or a move that precedes a stop by this long makes no shard wait.
RECONFIGURATION_DELAY_S = 1
# The boot marker covers a replica that has been current for this long.
BOOT_MARKER_DELAY_S = 1
SECOND_ZONE_DELAY_S = 5


class RestartFaultInjector(FaultInjector):
    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        return super().list_scenarios() | {
            "kill_all": self.kill_all_nodes,
            "restore_disk_with_dead_witness": partial(self.damage_with_dead_witness, is_restoring=True),
            "flip_last_batch_with_dead_witness": partial(self.damage_with_dead_witness, is_restoring=False),
            "restart_survivors": partial(self.restart_survivors, signal.SIGKILL),
            "restart_survivors_after_graceful_stop": partial(self.restart_survivors, signal.SIGTERM),
            "return_node_during_outage": self.return_node_during_outage,
            "pause_survivors": self.pause_survivors,
            "kill_zone_after_rolling_restart": self.kill_zone_after_rolling_restart,
            "kill_second_zone": self.kill_second_zone,
        }

    async def kill_all_nodes(self) -> None:
        """Restarts only two zones at first, and waives the third: they must hold every acknowledged write."""
        late_zone, *early_zones = self.shuffle_zones()
        early_nodes = early_zones[0] + early_zones[1]
        self.power_off_nodes(self.cluster.nodes)
        await asyncio.sleep(0.5)
        self.revive_nodes(early_nodes, signal.SIGKILL)
        await self.measure_write_availability(late_zone, early_nodes)
        exit_status, output = await self.cluster.run_command("admin", "waive", *(str(node.id) for node in late_zone))
        if not exit_status or "--accept-data-loss" not in output:
            message = f"admin waive without --accept-data-loss exited with {exit_status}: {output}"
            self.violations.append(Violation("contract", message))
        await self.waive_zone(late_zone)
        self.revive_nodes(late_zone, signal.SIGKILL)

    async def waive_zone(self, zone: list[Node]) -> None:
        """Requires every shard to accept writes afterwards."""
        self.record_step("waive", zone)
        await self.cluster.run_admin_command("waive", *(str(node.id) for node in zone), "--accept-data-loss")
        await self.measure_write_availability(zone)

    async def write_voter_probes(self, node: Node, status_shards: list[Json]) -> list[Target]:
        """Writes the probe key of each shard that has a voter on `node`, and returns the acknowledged ones."""
        shard_ids = {shard["id"] for shard in status_shards if node.id in shard["voters"]}
        targets = [target for shard_id, target in self.probes.targets.items() if shard_id in shard_ids]
        requests = [build_put(self.client.random, *target) for target in targets]
        calls = await asyncio.gather(*(self.client.send_request("put_object", each, node.id) for each in requests))
        return [target for target, call in zip(targets, calls, strict=True) if call.status == 200]

    async def damage_with_dead_witness(self, is_restoring: bool) -> None:
        """A node loses writes that only one other zone has seen, and restarts while that zone is down."""
        damaged_zone, stale_zone, witness_zone = self.shuffle_zones()
        status = await self.client.retry_until_definitive("get_status", {})
        # A node whose replicas were rebuilt elsewhere in an earlier scenario has no write to lose.
        probed_shards = [shard for shard in status.response["shards"] if shard["id"] in self.probes.targets]
        voter_ids = {node_id for shard in probed_shards for node_id in shard["voters"]}
        node = self.random.choice([node for node in damaged_zone if node.id in voter_ids])
        stale_nodes = [other for other in damaged_zone + stale_zone if other is not node]
        self.stop_nodes(stale_nodes, signal.SIGKILL)
        apply_damage: Callable[[], object] = partial(disk_damage.flip_last_log_batch, node.data_directory)
        if is_restoring:
            backup_directory = self.cluster.directory / "backup"
            self.stop_nodes([node], signal.SIGSTOP)
            await asyncio.sleep(0.2)
            await asyncio.to_thread(shutil.copytree, node.data_directory, backup_directory)
            self.revive_nodes([node], signal.SIGSTOP)
            apply_damage = partial(disk_damage.restore_directory, node.data_directory, backup_directory)
        targets = await self.write_voter_probes(node, status.response["shards"])
        if not targets:
            self.violations.append(Violation("availability", f"no shard of node {node.id} acknowledged a write"))
        self.stop_nodes([node, *witness_zone], signal.SIGKILL)
        self.revive_nodes(stale_nodes, signal.SIGKILL)
        self.restart_with_damage(node, apply_damage)
        await self.measure_write_availability(witness_zone, [node, *stale_nodes])
        requests = [{"bucket": bucket, "key": key, "timeout_ms": 3000} for bucket, key in targets]
        calls = await asyncio.gather(*(self.client.send_request("get_object", each, node.id) for each in requests))
        if answered_calls := [call for call in calls if call.is_definitive()]:
            self.violations.append(Violation("rollback", "a shard answered without its only witness", answered_calls))
        self.revive_nodes(witness_zone, signal.SIGKILL)
        await self.measure_write_availability([])

    async def fetch_status_before_stop(self) -> Json:
        """Returns a status, after the time in which a reconfiguration allows a shard to wait."""
        call = await self.client.retry_until_definitive("get_status", {})
        await asyncio.sleep(RECONFIGURATION_DELAY_S)
        return call.response

    async def restart_survivors(self, signal_number: signal.Signals) -> None:
        """Stops a zone with `signal_number`. Then reboots one survivor, restarts the processes of one surviving zone
        and of both, and reboots all survivors. Only the last may need a waiver."""
        lost_zone, *surviving_zones = self.shuffle_zones()
        survivors = surviving_zones[0] + surviving_zones[1]
        status = await self.fetch_status_before_stop()
        self.stop_nodes(lost_zone, signal_number)
        await asyncio.gather(*(asyncio.to_thread(node.has_exited, 30_000) for node in lost_zone))
        if signal_number == signal.SIGKILL:
            await asyncio.sleep(SURVIVOR_RESTART_DELAY_S - RECONFIGURATION_DELAY_S)
            status = await self.fetch_status_before_stop()
        nodes = [self.random.choice(surviving_zones[0])]
        self.power_off_nodes(nodes)
        self.revive_nodes(nodes, signal.SIGKILL)
        await self.measure_write_availability(lost_zone, nodes, status)
        await asyncio.sleep(BOOT_MARKER_DELAY_S)
        for nodes in (surviving_zones[0], survivors):
            self.stop_nodes(nodes, signal.SIGKILL)
            self.revive_nodes(nodes, signal.SIGKILL)
            await self.measure_write_availability(lost_zone, nodes, status)
        self.power_off_nodes(survivors)
        self.revive_nodes(survivors, signal.SIGKILL)
        await self.measure_write_availability(lost_zone, survivors)
        await self.waive_zone(lost_zone)
        self.revive_nodes(lost_zone, signal_number)

    async def return_node_during_outage(self) -> None:
        """A zone fails while a node of another is down. Any shard may wait if that node is alone in its zone."""
        node_zone, lost_zone, _ = self.shuffle_zones()
        nodes = [self.random.choice(node_zone)]
        status = await self.fetch_status_before_stop()
        self.power_off_nodes(nodes)
        await asyncio.sleep(LATER_FAILURE_DELAY_S)
        self.stop_nodes(lost_zone, signal.SIGKILL)
        self.revive_nodes(nodes, signal.SIGKILL)
        await self.measure_write_availability(lost_zone, nodes, None if nodes == node_zone else status)
        self.revive_nodes(lost_zone, signal.SIGKILL)

    async def pause_survivors(self) -> None:
        """A surviving zone is silent until its links are suspended, while arbiters in the lost zone cannot answer."""
        lost_zone, paused_zone, _ = self.shuffle_zones()
        self.stop_nodes(lost_zone, signal.SIGKILL)
        await self.measure_write_availability(lost_zone)
        self.stop_nodes(paused_zone, signal.SIGSTOP)
        await asyncio.sleep(4)
        self.revive_nodes(paused_zone, signal.SIGSTOP)
        await self.measure_write_availability(lost_zone)
        self.revive_nodes(lost_zone, signal.SIGKILL)

    async def kill_zone_after_rolling_restart(self) -> None:
        zones = self.shuffle_zones()
        for zone in zones:
            for node in zone:
                self.stop_nodes([node], signal.SIGTERM)
                await asyncio.to_thread(node.has_exited, 30_000)
                self.revive_nodes([node], signal.SIGTERM)
                await wait_until(node.is_ready, RECOVERY_TIMEOUT_S, f"node {node.id} is ready")
        lost_zone = self.random.choice(zones[:2])
        self.stop_nodes(lost_zone, signal.SIGKILL)
        await self.measure_write_availability(lost_zone)
        self.revive_nodes(lost_zone, signal.SIGKILL)

    async def kill_second_zone(self) -> None:
        """The first zone has missed 10 s of writes and splits when it returns."""
        first_zone, second_zone, _ = self.shuffle_zones()
        self.stop_nodes(first_zone, signal.SIGKILL)
        await asyncio.gather(self.measure_write_availability(first_zone), asyncio.sleep(10))
        self.revive_nodes(first_zone, signal.SIGKILL)
        await asyncio.sleep(SECOND_ZONE_DELAY_S)
        self.stop_nodes(second_zone, signal.SIGKILL)
        await self.measure_write_availability(second_zone)
        self.revive_nodes(second_zone, signal.SIGKILL)
