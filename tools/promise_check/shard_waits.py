"""Decides from `get_status` which shards wait as "When a shard waits" in docs/guarantees.md allows."""

import itertools
from dataclasses import dataclass

from history import Json


def list_configurations(status: Json) -> list[tuple[int, int | None, list[int]]]:
    """Returns each shard's ID, the ID of the next shard in key order, which a split changes, and its voters."""
    shards: list[Json] = [*status["shards"], {"id": None}]
    pairs = itertools.pairwise(shards)
    return [(shard["id"], next_shard["id"], sorted(shard["voters"])) for shard, next_shard in pairs]


@dataclass
class Exemption:
    """A shard with a voter on `exempt_node_ids` may wait, if it names only nodes of `lost_node_ids`."""

    lost_node_ids: set[int]
    exempt_node_ids: set[int]
    # Limits the exemption to the shards that have split or moved since this status.
    earlier_status: Json | None = None

    def list_waiting_probes(self, status: Json, probed_shard_ids: set[int]) -> set[int]:
        """A shard outside `probed_shard_ids` was split off later, and may hold the key of the probed one before it."""
        stable_configurations = list_configurations(self.earlier_status) if self.earlier_status else []
        shard_ids = set()
        probed_id = None
        for shard, configuration in zip(status["shards"], list_configurations(status), strict=True):
            probed_id = shard["id"] if shard["id"] in probed_shard_ids else probed_id
            # A wait for a repair names a node too, but is not one of the allowed cases.
            awaited_ids = set() if shard["repair_bytes"] else set(shard["awaited_nodes"])
            is_waiting = not shard["leader"] and awaited_ids and awaited_ids <= self.lost_node_ids
            may_wait = self.exempt_node_ids.intersection(shard["voters"]) and configuration not in stable_configurations
            if probed_id is not None and is_waiting and may_wait:
                shard_ids.add(probed_id)
        return shard_ids
