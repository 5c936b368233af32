"""The one choice of peer that all transports of a client share, and the health checks that inform it."""

import contextlib
import ssl
import threading
import time
from collections.abc import Callable, Collection, Sequence
from typing import Any

from zonemeta.connection_pool import ConnectionPool
from zonemeta.endpoint_selector import SCAN_GROUP_COUNT, EndpointSelector
from zonemeta.errors import OutcomeUnknown, RetryLater
from zonemeta.resolver import Peer

# The interval and the timeout of the checks of `monitor_peer`, as fractions of `attempt_timeout_s`.
MONITOR_INTERVAL_RATIO = 0.25
MONITOR_TIMEOUT_RATIO = 0.75


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    # No thread can start during the interpreter's exit, or at the limit of the process.
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=target, args=arguments, name="zonemeta-background", daemon=True).start()


class Failover:
    """A transport takes each attempt's peer from `select_peer`, and reports the attempt even if its caller has left.

    No method blocks, so an event loop can call them.
    """

    def __init__(
        self, endpoints: Sequence[str], context: ssl.SSLContext | None, pool_size: int, attempt_timeout_s: float
    ) -> None:
        if isinstance(endpoints, str) or not endpoints or any("/" in endpoint for endpoint in endpoints):
            raise ValueError(f"endpoints is {endpoints!r}; expected a list of HOST:PORT")
        self._context, self._pool_size, self.attempt_timeout_s = context, pool_size, attempt_timeout_s
        self._selector = EndpointSelector(endpoints, context is not None)
        self._pools: dict[Peer, ConnectionPool] = {}
        self.is_closed = False

    def close(self) -> None:
        self.is_closed = True
        self._close_unused_pools()

    def select_peer(self, now: float) -> Peer:
        return self._selector.select_peer(now)

    def record_attempt(
        self, peer: Peer, sent_at: float, timeout_s: float, results: Collection[Any], has_response: bool
    ) -> None:
        """`results` has a body or an `Error` for each request of the attempt."""
        failure_count = sum(isinstance(result, RetryLater | OutcomeUnknown) for result in results)
        now, is_unresponsive = time.monotonic(), False
        if failure_count < len(results):
            self._selector.record_service(peer, now)
        # A node that is cut off answers only near the end of `timeout_s`.
        elif not has_response or now - sent_at >= timeout_s / 2:
            is_unresponsive = self._selector.record_unresponsive(peer, sent_at, now)
        if failure_count > 0 and self._selector.leave_peer(peer, now) and is_unresponsive:
            check_timeout_s = min(timeout_s, self.attempt_timeout_s)
            if now - sent_at >= check_timeout_s / 2:
                self._start_health_checks(check_timeout_s)

    def monitor_peer(self, peer: Peer, now: float) -> None:
        """Call for an attempt whose result would reveal a failure of `peer` late or never. May set `peer.replaced_at`."""
        if now - peer.checked_at >= MONITOR_INTERVAL_RATIO * self.attempt_timeout_s:
            peer.checked_at = now
            start_thread(self._replace_unhealthy_peer, peer, now)

    def get_pool(self, peer: Peer) -> ConnectionPool:
        if (pool := self._pools.get(peer)) is None:
            pool = self._pools.setdefault(peer, ConnectionPool(peer, self._context, self._pool_size))
            self._close_unused_pools()
        return pool

    def _close_unused_pools(self) -> None:
        for peer, pool in self._pools.copy().items():
            if self.is_closed or peer.is_removed():
                self._pools.pop(peer, None)
                pool.close()

    def _check_health(self, peer: Peer, timeout_s: float) -> bool:
        return not self.is_closed and self.get_pool(peer).check_health(timeout_s)

    def _replace_unhealthy_peer(self, peer: Peer, started_at: float) -> None:
        """A node that is not ready may still serve, so the client leaves it only for one that is."""
        timeout_s = MONITOR_TIMEOUT_RATIO * self.attempt_timeout_s

        def check_candidate(candidate: Peer) -> None:
            if self._check_health(candidate, timeout_s):
                self._selector.replace_peer(peer, candidate, time.monotonic())

        if not self._check_health(peer, timeout_s) and peer.served_at <= started_at:
            for candidate in self._selector.sample_candidates(peer):
                start_thread(check_candidate, candidate)

    def _start_health_checks(self, timeout_s: float) -> None:
        """The checks run during the next attempt. If that times out too, the client skips the other hung peers."""
        has_success = threading.Event()

        def check_peer(peer: Peer) -> None:
            if self._check_health(peer, timeout_s):
                self._selector.clear_suspicion(peer)
                has_success.set()

        def check_groups() -> None:
            for group in self._selector.suspect_next_peers(time.monotonic()):
                for peer in group:
                    start_thread(check_peer, peer)
                # The last group starts within the first half of the attempt.
                has_success.wait(timeout_s / (2 * SCAN_GROUP_COUNT))

        start_thread(check_groups)
