"""Selects the peer that all calls of a client use. Each address of each endpoint is one peer."""

import math
import os
import random
from collections.abc import Iterator, Sequence

from zonemeta.resolver import Peer, Resolver

# After a peer is found unresponsive, a failure leads to no unresponsive one for this long while another remains.
PROBE_INTERVAL_S = 30
# The number of peers whose health is checked after a timeout.
HEALTH_CHECK_COUNT = 8
# If all those checks fail, the next timeout checks up to this many groups of that size, once per `PROBE_INTERVAL_S`.
SCAN_GROUP_COUNT = 32
# An attempt repeats an older lookup of its peer's host, in the background.
MAX_LOOKUP_AGE_S = 30
# So does a failed attempt.
MAX_FAILURE_LOOKUP_AGE_S = 0.25


class EndpointSelector:
    """Keeps to one peer until an attempt on it fails. The order is random, so that clients spread over the peers.

    A rejection ends an attempt at once, but a peer in a lost zone holds every call for a whole attempt. A plain
    rotation would therefore spend an overload almost entirely in the lost zone.

    It has no lock, because a child would inherit it in any state. A race costs at most one attempt.
    """

    def __init__(self, endpoints: Sequence[str], has_tls: bool) -> None:
        self._resolvers = [Resolver(endpoint, has_tls) for endpoint in endpoints]
        random.shuffle(self._resolvers)
        self._current = self._resolvers[0].peers[0]
        self._prefetching_pid: int | None = None
        # Whether no check or request has succeeded since the latest checks began.
        self._are_checks_failing = False
        self._scanned_at = -math.inf

    def select_peer(self, now: float) -> Peer:
        """Waits for no lookup."""
        # Lets a failover do without name servers. The constructor starts no thread, as a fork may follow it.
        if self._prefetching_pid != os.getpid():
            self._prefetching_pid = os.getpid()
            for resolver in self._resolvers:
                resolver.refresh_peers(MAX_LOOKUP_AGE_S)
        if (peer := self._current).is_removed():
            peer = self._current = self._find_next_peer(peer, now)
        peer.resolver.refresh_peers(MAX_LOOKUP_AGE_S)
        return peer

    def record_service(self, peer: Peer, now: float) -> None:
        peer.served_at, peer.unresponsive_at = now, None
        self.clear_suspicion(peer)

    def clear_suspicion(self, peer: Peer) -> None:
        peer.is_suspect = self._are_checks_failing = False

    def suspect_next_peers(self, now: float) -> Iterator[list[Peer]]:
        """Yields groups of the peers that follow the current one, for health checks, until one succeeds."""
        current, group_count = self._current, 1
        if self._are_checks_failing and now - self._scanned_at >= PROBE_INTERVAL_S:
            self._scanned_at, group_count = now, SCAN_GROUP_COUNT
        self._are_checks_failing = True
        peers = [peer for peer in self._list_peers_after(current) if peer is not current]
        for start in range(0, min(len(peers), group_count * HEALTH_CHECK_COUNT), HEALTH_CHECK_COUNT):
            group = peers[start : start + HEALTH_CHECK_COUNT]
            for peer in group:
                peer.is_suspect = True
            yield group
            if not self._are_checks_failing:
                return

    def record_unresponsive(self, peer: Peer, sent_at: float, now: float) -> bool:
        """Returns False if `peer` has served other requests since `sent_at`, and so only waits for a shard."""
        if is_unresponsive := peer.served_at <= sent_at:
            peer.unresponsive_at = now
        return is_unresponsive

    def leave_peer(self, peer: Peer, now: float) -> bool:
        """Returns False, and has no effect, if an earlier failure has already left `peer`."""
        if self._current is not peer:
            return False
        peer.resolver.refresh_peers(MAX_FAILURE_LOOKUP_AGE_S)
        next_peer = self._find_next_peer(peer, now)
        if is_current := self._current is peer:
            self._current = next_peer
        return is_current

    def sample_candidates(self, peer: Peer) -> list[Peer]:
        """Returns other peers whose health to check, because `peer` has failed a check."""
        peer.resolver.refresh_peers(MAX_FAILURE_LOOKUP_AGE_S)
        others = [other for other in self._list_peers_after(peer) if other is not peer]
        return random.sample(others, min(len(others), HEALTH_CHECK_COUNT))

    def replace_peer(self, peer: Peer, healthy_peer: Peer, now: float) -> None:
        """Also ends the repeatable attempts that wait for `peer`."""
        self.clear_suspicion(healthy_peer)
        if self._current is peer:
            self._current = healthy_peer
        peer.unresponsive_at = peer.replaced_at = now

    def _list_peers_after(self, peer: Peer) -> list[Peer]:
        """Returns all peers, with `peer` last. If it is removed, the other peers of its endpoint come first."""
        index = self._resolvers.index(peer.resolver)
        peers = [other for resolver in self._resolvers[index:] + self._resolvers[:index] for other in resolver.peers]
        start = peers.index(peer) + 1 if peer in peers else 0
        return peers[start:] + peers[:start]

    def _find_next_peer(self, peer: Peer, now: float) -> Peer:
        rotation = self._list_peers_after(peer)
        times = {other: time for other in rotation if (time := other.unresponsive_at) is not None}
        # A node that is not ready may still serve, so a failed check matters only after an unresponsive peer.
        if peer.unresponsive_at is not None:
            rotation.sort(key=lambda other: other.is_suspect)
        next_peer = next((other for other in rotation if other not in times), None)
        if next_peer is None or (times and now - max(times.values()) >= PROBE_INTERVAL_S):
            return min(times, key=times.__getitem__)
        return next_peer
