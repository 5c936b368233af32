"""A fault scenario in which one node fails, and another zone loses power before that node is repaired."""

import asyncio
import itertools
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable

import disk_damage
from client import Client
from cluster import Cluster, Node
from faults import RECOVERY_TIMEOUT_S, WRITE_AVAILABILITY_LIMIT_S
from history import Json
from second_failures import SECOND_FAILURE_DELAY_S, SecondFailureInjector
from workload import build_put

# From a node's failure until its shards tolerate the loss of another zone.
EXPOSURE_TIME_S = 5
NODE_FAILURES = ("crash", "stop", "reboot", "wipe")
# When the node fails, relative to the zone. docs/guarantees.md exempts the last two.
TIMINGS = (*["earlier"] * 8, "just_before", "just_after")
MIN_NODE_COUNT = 9


def summarize_churn(events: list[Json]) -> Json:
    """Returns the count of each timing and result, and the longest time to write to all shards outside the exemptions."""
    events = [event for event in events if "timing" in event]
    results = Counter(f"{event['timing']}: {event.get('wait_ended_by', 'no exempt wait')}" for event in events)
    times_s = [time_s for event in events for time_s in event.get("all_probes_written_s", [])]
    return {"zone_losses": dict(results), "max_all_probes_written_s": max(times_s, default=None)}


class ChurnInjector(SecondFailureInjector):
    def __init__(self, cluster: Cluster, client: Client, seed: int) -> None:
        super().__init__(cluster, client, seed)
        self.timings = itertools.cycle(TIMINGS)

    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        scenarios = super().list_scenarios()
        if len(self.cluster.nodes) >= MIN_NODE_COUNT:
            scenarios["churn"] = self.lose_zone_during_node_failure
        return scenarios

    async def apply_node_failure(self, node: Node, failure: str) -> None:
        """Returns once the process has exited."""
        self.stop_nodes([node], signal.SIGTERM if failure == "stop" else signal.SIGKILL)
        await asyncio.to_thread(node.has_exited, 30_000)
        if failure == "reboot" or (failure != "crash" and self.random.random() < 0.5):
            node.erase_boot_marker()
        if failure == "wipe":
            disk_damage.empty_directory(node.data_directory)

    async def lose_zone_during_node_failure(self) -> None:
        lost_zone, other_zone, _ = self.shuffle_zones()
        node, failure, timing = self.random.choice(other_zone), self.random.choice(NODE_FAILURES), next(self.timings)
        delay_s = {
            "earlier": self.random.uniform(EXPOSURE_TIME_S, 2 * EXPOSURE_TIME_S),
            "just_before": self.random.uniform(0, EXPOSURE_TIME_S),
            "just_after": self.random.uniform(0, SECOND_FAILURE_DELAY_S),
        }[timing]
        self.events[-1] |= {"node_failure": failure, "timing": timing, "delay_s": round(delay_s, 1)}
        if timing == "just_after":
            self.power_off_nodes(lost_zone)
            await asyncio.gather(self.measure_write_availability(lost_zone), asyncio.sleep(delay_s))
            await self.probes.refresh_targets()
            await self.apply_node_failure(node, failure)
        else:
            await self.apply_node_failure(node, failure)
            await asyncio.gather(self.probes.refresh_targets(), asyncio.sleep(delay_s))
            self.power_off_nodes(lost_zone)
        if timing != "earlier":
            await self.end_exempt_wait(node, lost_zone)
            return
        writes = asyncio.create_task(self.measure_write_availability([node, *lost_zone]))
        # The node starts either during the failover or after it.
        await asyncio.wait([writes], timeout=self.random.choice((self.random.uniform(0, 1), None)))
        self.revive_nodes([node], signal.SIGKILL)
        await writes
        await asyncio.sleep(self.random.uniform(1, 4))
        await self.measure_write_availability([node, *lost_zone])
        self.revive_nodes(lost_zone, signal.SIGKILL)

    async def end_exempt_wait(self, node: Node, lost_zone: list[Node]) -> None:
        """Starts `node` and then `lost_zone`, and records which of them every shard needed to accept a write."""
        node_ids = [other.id for other in self.cluster.nodes if other is not node and other not in lost_zone]
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S

        async def write_probe(bucket: str, key: str) -> None:
            request = build_put(self.client.random, bucket, key) | {"timeout_ms": 1000}
            while time.monotonic() < deadline_s:
                if (await self.client.send_request("put_object", request, self.random.choice(node_ids))).status == 200:
                    return
                await asyncio.sleep(0.25)

        writes = asyncio.gather(*itertools.starmap(write_probe, self.probes.targets.values()))
        for remedy, nodes in (("the node's start", [node]), ("the zone's return", lost_zone)):
            if (await asyncio.wait([writes], timeout=WRITE_AVAILABILITY_LIMIT_S))[1]:
                self.events[-1]["wait_ended_by"] = remedy
            self.revive_nodes(nodes, signal.SIGKILL)
        await writes
