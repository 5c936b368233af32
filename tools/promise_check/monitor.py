"""Writes to every shard and polls every node's health, without knowing when faults occur."""

import asyncio
import itertools
import time
from collections.abc import Callable

from check_availability import Timeline
from check_responses import list_shards
from client import Client
from cluster import is_node_ready
from shard_probes import ShardProbes, Target
from workload import CONTENDED_BUCKETS, CONTENDED_KEYS, build_put

PROBE_INTERVAL_S = 2
PROBE_TIMEOUT_S = 1
PROBE_RETRY_DELAY_S = 0.25
HEALTH_INTERVAL_S = 0.5
STATUS_INTERVAL_S = 1
DISCOVERY_INTERVAL_S = 20


class Monitor:
    def __init__(self, client: Client, probes: ShardProbes, timeline: Timeline) -> None:
        self.client = client
        self.probes = probes
        self.timeline = timeline

    async def poll_health(self, node_id: int, is_stopped: Callable[[], bool]) -> None:
        """Ends with a poll that follows the stop."""
        intervals = self.timeline.ready_intervals.setdefault(node_id, [])
        is_last = False
        while not is_last:
            await asyncio.sleep(HEALTH_INTERVAL_S)
            is_last, start_s = is_stopped(), time.monotonic()
            if await is_node_ready(self.client.addresses[node_id], self.client.tls):
                intervals.append((start_s, time.monotonic()))

    async def poll_repairs(self, is_stopped: Callable[[], bool]) -> None:
        while not is_stopped():
            await asyncio.sleep(STATUS_INTERVAL_S)
            call = await self.client.send_request("get_status", {})
            voter_lists = [shard["voters"] for shard in list_shards(call.response)] if call.status == 200 else [[]]
            if all(voter_lists):
                for node_id in set(self.timeline.zones).difference(*voter_lists):
                    self.timeline.repaired_times_s.setdefault(node_id, []).append(call.end_s)

    def choose_node(self, zone: str) -> int:
        return self.client.random.choice([id_ for id_, each in self.timeline.zones.items() if each == zone])

    async def probe_target(self, target: Target, is_stopped: Callable[[], bool]) -> None:
        """Each attempt uses the next zone, and does not wait for a node that is silent."""
        times_s = self.timeline.probe_times_s["/".join(target)] = [time.monotonic()]

        async def write_probe(zone: str) -> bool:
            request = build_put(self.client.random, *target) | {"timeout_ms": PROBE_TIMEOUT_S * 1000}
            call = await self.client.send_request("put_object", request, self.choose_node(zone))
            if call.status == 200:
                times_s.append(call.end_s)
            return call.status == 200

        await asyncio.sleep(self.client.random.uniform(0, PROBE_INTERVAL_S))
        zones = itertools.cycle(self.client.random.sample(sorted(set(self.timeline.zones.values())), 3))
        async with asyncio.TaskGroup() as group:
            while not is_stopped():
                attempt = group.create_task(write_probe(next(zones)))
                await asyncio.wait([attempt], timeout=PROBE_TIMEOUT_S)
                await asyncio.sleep(PROBE_INTERVAL_S if attempt.done() and attempt.result() else PROBE_RETRY_DELAY_S)
        times_s.append(time.monotonic())

    def sample_targets(self) -> list[Target]:
        """Returns keys that can fall into the shards that the planner splits off."""
        targets = [(bucket, key) for bucket in CONTENDED_BUCKETS for key in CONTENDED_KEYS]
        targets += [("large", f"large-{index}") for index in range(100)]
        return targets + [("probes", self.client.random.randbytes(4).hex()) for _ in range(100)]

    async def probe_shards(self, is_stopped: Callable[[], bool]) -> None:
        """Probes one key of each shard, and starts another probe for each shard that a split leaves without one."""
        probed_targets: list[Target] = []
        async with asyncio.TaskGroup() as group:
            while not is_stopped():
                # A probed key is located last, so it replaces the other candidates of its shard.
                await self.probes.refresh_targets()
                await self.probes.locate_targets(self.sample_targets())
                await self.probes.locate_targets(probed_targets)
                for target in sorted(set(self.probes.targets.values()) - set(probed_targets)):
                    probed_targets.append(target)
                    group.create_task(self.probe_target(target, is_stopped))
                await asyncio.sleep(DISCOVERY_INTERVAL_S)
