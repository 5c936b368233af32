"""The fault scenarios. Each starts and ends with a fully replicated cluster."""

import asyncio
import math
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

import disk_damage
from check_responses import is_fully_replicated
from client import Client, RunError
from cluster import Cluster, Node, wait_until
from history import Json, Outage, Violation
from shard_probes import ShardProbes
from shard_waits import Exemption
from workload import build_put

WRITE_AVAILABILITY_LIMIT_S = 10
PROBE_TIMEOUT_S = 20
STATUS_INTERVAL_S = 2
RECOVERY_TIMEOUT_S = 120
FILE_DAMAGES = {
    "flip_log": (disk_damage.LOG_PATTERN, "flip"),
    "flip_table": (disk_damage.TABLE_PATTERN, "flip"),
    "flip_manifest": (disk_damage.MANIFEST_PATTERN, "flip"),
    "flip_identity": ("identity", "flip"),
    "truncate_log": (disk_damage.LOG_PATTERN, "truncate"),
    "truncate_manifest": (disk_damage.MANIFEST_PATTERN, "truncate"),
    "delete_log_segment": (disk_damage.LOG_PATTERN, "delete"),
    "delete_table": (disk_damage.TABLE_PATTERN, "delete"),
}


class FaultInjector:
    def __init__(self, cluster: Cluster, client: Client, seed: int) -> None:
        self.cluster = cluster
        self.client = client
        self.random = random.Random(seed)
        self.outages: list[Outage] = []
        # Nodes that have not been seen ready since their process started.
        self.starting_ids: set[int] = set()
        self.probes = ShardProbes(client)
        self.events: list[Json] = []
        self.violations: list[Violation] = []

    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        damages = ("empty_disk", "restore_disk", "flip_recent_log")
        return {
            "kill_zone": partial(self.lose_zone, signal.SIGKILL),
            "pause_zone": partial(self.lose_zone, signal.SIGSTOP),
            "pause_repeatedly": self.pause_repeatedly,
            "restart_repeatedly": self.restart_repeatedly,
            "alternate_zones": self.alternate_zones,
            **{name: partial(self.damage_disk, name) for name in ("empty_disk", "restore_disk", *FILE_DAMAGES)},
            "restore_disk_with_all_killed": self.restore_with_all_killed,
            "interrupt_rebuild": self.interrupt_rebuild,
            **{f"{name}_with_stale_zone": partial(self.isolate_damage, name) for name in damages},
        }

    async def run_schedule(self, duration_s: float, names: list[str]) -> None:
        """Runs rounds of the scenarios in `names` until `duration_s` has elapsed."""
        scenarios = self.list_scenarios()
        if unknown_names := set(names) - set(scenarios):
            raise ValueError(f"--faults has {sorted(unknown_names)}; expected any of {list(scenarios)}")
        deadline_s = time.monotonic() + duration_s
        while not self.events or time.monotonic() < deadline_s:
            for name in self.random.sample(names, len(names)):
                await self.run_scenario(name, scenarios[name])

    async def run_scenario(self, name: str, scenario: Callable[[], Awaitable[None]]) -> None:
        await asyncio.sleep(1)
        await self.probes.refresh_targets()
        event: Json = {"name": name, "start_s": time.monotonic(), "probe_count": len(self.probes.targets), "steps": []}
        self.events.append(event)
        await scenario()
        reverted_s = time.monotonic()
        await self.wait_for_recovery()
        event["recovery_s"] = round(time.monotonic() - reverted_s, 2)
        print({k: v for k, v in event.items() if k != "steps"}, flush=True)

    def record_step(self, action: str, nodes: list[Node]) -> None:
        self.events[-1]["steps"].append([time.monotonic(), action, [node.id for node in nodes]])

    def shuffle_zones(self) -> list[list[Node]]:
        zones = self.random.sample("abc", 3)
        return [[node for node in self.cluster.nodes if node.zone == zone] for zone in zones]

    def stop_nodes(self, nodes: list[Node], signal_number: signal.Signals) -> None:
        self.record_step(signal_number.name, nodes)
        for node in nodes:
            self.outages.append(Outage(node.id, time.monotonic(), math.inf))
            node.send_signal(signal_number)

    def power_off_nodes(self, nodes: list[Node]) -> None:
        """Like SIGKILL, but the nodes lose their boot markers too."""
        self.stop_nodes(nodes, signal.SIGKILL)
        for node in nodes:
            node.erase_boot_marker()

    def revive_nodes(self, nodes: list[Node], signal_number: signal.Signals) -> None:
        """Reverts `stop_nodes` with the same arguments."""
        self.record_step(f"revert {signal_number.name}", nodes)
        for node in nodes:
            if signal_number == signal.SIGSTOP:
                node.send_signal(signal.SIGCONT)
                pause = next(outage for outage in reversed(self.outages) if outage.node_id == node.id)
                pause.end_s = time.monotonic()
            else:
                self.cluster.restart_node(node)
                self.starting_ids.add(node.id)

    async def wait_for_recovery(self) -> None:
        """Waits for ready nodes, three voters per shard and equal replica digests.

        `admin verify` reads every replica, so no latent damage overlaps with the next fault.
        """
        last_state = ""

        async def is_recovered() -> bool:
            nonlocal last_state
            for node in self.cluster.nodes:
                if node.has_exited():
                    exit_status = node.process.poll() if node.process else "in dev.log"
                    raise RunError(f"node {node.id} exited without a fault, with status {exit_status}")
                if not await node.is_ready():
                    last_state = f"node {node.id} is not ready"
                    return False
            call = await self.client.send_request("get_status", {})
            if call.status != 200 or not is_fully_replicated(call.response):
                last_state = f"get_status returned {call.response}"
                return False
            verify_status, output = await self.cluster.get_command_line().verify_replicas()
            last_state = f"admin verify exited with {verify_status}: {output}"
            if '"mismatch"' in output:
                self.violations.append(Violation("replicas", output))
            if verify_status:
                self.events[-1]["incomplete_verify_count"] = self.events[-1].get("incomplete_verify_count", 0) + 1
            return verify_status == 0

        try:
            await wait_until(is_recovered, RECOVERY_TIMEOUT_S, "the cluster has recovered")
        except RunError as error:
            raise RunError(f"{error}; {last_state}") from error
        self.starting_ids.clear()
        for outage in self.outages:
            if outage.node_id in self.client.addresses:
                outage.end_s = min(outage.end_s, time.monotonic())

    async def measure_write_availability(
        self, lost_nodes: list[Node], exempt_nodes: Sequence[Node] = (), earlier_status: Json | None = None
    ) -> None:
        """Times one acknowledged write per shard, through the surviving nodes.

        A shard that the `Exemption` of the arguments covers may instead be reported as waiting, within the same limit.
        """
        start_s = time.monotonic()
        node_ids = [node.id for node in self.cluster.nodes if node not in lost_nodes]
        lost_ids = {node.id for node in lost_nodes}
        exemption = Exemption(lost_ids, {node.id for node in exempt_nodes}, earlier_status)
        waiting_ids: set[int] = set()

        async def write_probe(shard_id: int) -> float:
            """Returns the time at which the probe ended."""
            request = build_put(self.client.random, *self.probes.targets[shard_id]) | {"timeout_ms": 1000}
            while shard_id not in waiting_ids:
                call = await self.client.send_request("put_object", request, self.client.random.choice(node_ids))
                if call.status == 200:
                    return call.end_s
                if call.is_definitive() or call.end_s > start_s + PROBE_TIMEOUT_S:
                    self.violations.append(Violation("availability", f"the probe of shard {shard_id} failed", [call]))
                    return call.end_s
                await asyncio.sleep(0.05)
            self.events[-1]["waiting_probe_count"] = self.events[-1].get("waiting_probe_count", 0) + 1
            return time.monotonic()

        writes = asyncio.gather(*map(write_probe, self.probes.targets))
        status_calls = []
        while (await asyncio.wait([writes], timeout=STATUS_INTERVAL_S))[1]:
            call = await self.client.send_request("get_status", {}, self.client.random.choice(node_ids))
            status_calls.append(call)
            if call.status == 200:
                waiting_ids = exemption.list_waiting_probes(call.response, set(self.probes.targets))
        elapsed_s = round(max(await writes) - start_s, 2)
        self.events[-1].setdefault("all_probes_written_s", []).append(elapsed_s)
        if elapsed_s > WRITE_AVAILABILITY_LIMIT_S:
            message = f"writes took {elapsed_s} s in {self.events[-1]['name']}, without nodes {sorted(lost_ids)}"
            self.violations.append(Violation("availability", message, status_calls[-1:]))

    async def lose_zone_during_start(self, zone: list[Node]) -> None:
        """Kills or pauses `zone`, and revives it. Only the voters of nodes that are still starting may wait for it."""
        starting_nodes = [node for node in self.cluster.nodes if node.id in self.starting_ids]
        readiness = await asyncio.gather(*(node.is_ready() for node in starting_nodes))
        starting_nodes = [node for node, is_ready in zip(starting_nodes, readiness, strict=True) if not is_ready]
        self.starting_ids = {node.id for node in starting_nodes}
        signal_number = self.random.choice((signal.SIGKILL, signal.SIGSTOP))
        self.stop_nodes(zone, signal_number)
        await self.measure_write_availability(zone, [node for node in starting_nodes if node not in zone])
        self.revive_nodes(zone, signal_number)

    async def lose_zone(self, signal_number: signal.Signals) -> None:
        zone = self.shuffle_zones()[0]
        self.stop_nodes(zone, signal_number)
        await self.measure_write_availability(zone)
        await asyncio.sleep(self.random.uniform(0.5, 3))
        self.revive_nodes(zone, signal_number)

    async def reopen_cluster(self) -> None:
        self.outages += [Outage(node.id, time.monotonic(), math.inf) for node in self.cluster.nodes]
        if surviving_ids := self.cluster.stop():
            self.violations.append(Violation("shutdown", f"nodes {surviving_ids} outlived SIGTERM"))
        await self.cluster.start()

    async def pause_repeatedly(self) -> None:
        """Pauses random subsets of the nodes for about the length of a lease."""
        for _ in range(8):
            count = self.random.randint(1, len(self.cluster.nodes) * 2 // 3)
            nodes = self.random.sample(self.cluster.nodes, count)
            self.stop_nodes(nodes, signal.SIGSTOP)
            await asyncio.sleep(self.random.uniform(0.2, 0.9))
            self.revive_nodes(nodes, signal.SIGSTOP)
            await asyncio.sleep(self.random.uniform(0, 0.4))

    async def restart_repeatedly(self) -> None:
        """Restarts nodes at once, including nodes that are still starting."""
        for _ in range(8):
            nodes = self.random.sample(self.cluster.nodes, len(self.cluster.nodes) // 3)
            signal_number = self.random.choice((signal.SIGKILL, signal.SIGTERM))
            self.stop_nodes(nodes, signal_number)
            self.revive_nodes(nodes, signal_number)
            await asyncio.sleep(self.random.uniform(0, 1))

    async def alternate_zones(self) -> None:
        """Loses each zone at the moment that the previous one returns."""
        for zone in self.shuffle_zones():
            await self.lose_zone_during_start(zone)

    async def prepare_damage(self, name: str, node: Node) -> Callable[[], object]:
        """Returns the function that applies damage `name` once `node` has exited."""
        directory = node.data_directory
        if name == "empty_disk":
            return partial(disk_damage.empty_directory, directory)
        if name in FILE_DAMAGES:
            return partial(disk_damage.damage_file, directory, *FILE_DAMAGES[name], self.random)
        if name == "flip_recent_log":
            return partial(disk_damage.flip_recent_log_bit, directory, disk_damage.read_log_files(directory))
        backup_directory = self.cluster.directory / "backup"
        signal_number = self.random.choice((signal.SIGKILL, signal.SIGSTOP))
        self.stop_nodes([node], signal_number)
        await asyncio.sleep(0.2)
        await asyncio.to_thread(shutil.copytree, directory, backup_directory)
        self.revive_nodes([node], signal_number)
        await self.wait_for_recovery()
        await asyncio.sleep(2)
        return partial(disk_damage.restore_directory, directory, backup_directory)

    def restart_with_damage(self, node: Node, apply_damage: Callable[[], object]) -> None:
        node.has_exited(30_000)
        if self.random.random() < 0.5:
            node.erase_boot_marker()
        self.events[-1]["damage"] = [node.id, apply_damage()]
        self.revive_nodes([node], signal.SIGKILL)

    async def damage_disk(self, name: str) -> None:
        node = self.random.choice(self.cluster.nodes)
        apply_damage = await self.prepare_damage(name, node)
        self.stop_nodes([node], signal.SIGKILL)
        self.restart_with_damage(node, apply_damage)
        await asyncio.sleep(1)

    async def isolate_damage(self, name: str) -> None:
        """Leaves the damaged node with a zone that missed writes: they must not form a quorum."""
        damaged_zone, stale_zone, current_zone = self.shuffle_zones()
        node = self.random.choice(damaged_zone)
        apply_damage = await self.prepare_damage(name, node)
        signal_number = self.random.choice((signal.SIGKILL, signal.SIGSTOP))
        self.stop_nodes(stale_zone, signal_number)
        await self.measure_write_availability(stale_zone)
        await asyncio.sleep(1)
        self.stop_nodes([node, *current_zone], signal.SIGKILL)
        self.revive_nodes(stale_zone, signal_number)
        self.restart_with_damage(node, apply_damage)
        await asyncio.sleep(4)
        self.revive_nodes(current_zone, signal.SIGKILL)

    async def restore_with_all_killed(self) -> None:
        """No peer remembers the rollback in memory, so only persisted witnesses can detect it."""
        node = self.random.choice(self.cluster.nodes)
        apply_damage = await self.prepare_damage("restore_disk", node)
        self.stop_nodes(self.cluster.nodes, signal.SIGKILL)
        self.restart_with_damage(node, apply_damage)
        self.revive_nodes([other for other in self.cluster.nodes if other is not node], signal.SIGKILL)

    async def interrupt_rebuild(self) -> None:
        """Restarts zones, and empties the same disk again, while that disk is being rebuilt."""
        node = self.random.choice(self.cluster.nodes)
        apply_damage = await self.prepare_damage("empty_disk", node)
        for _ in range(3):
            self.stop_nodes([node], signal.SIGKILL)
            self.restart_with_damage(node, apply_damage)
            await asyncio.sleep(self.random.uniform(0.3, 2))
            zone = self.shuffle_zones()[0]
            self.stop_nodes(zone, signal.SIGKILL)
            self.revive_nodes(zone, signal.SIGKILL)
            await asyncio.sleep(self.random.uniform(0.3, 2))
