"""Sends one attempt of an operation to one node."""

import contextlib
import os
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from zonemeta.connection_pool import ConnectError, ConnectionPool
from zonemeta.endpoint_selector import SCAN_GROUP_COUNT, EndpointSelector
from zonemeta.errors import OutcomeUnknown, RetryLater, build_error
from zonemeta.fork_guard import call_openssl
from zonemeta.resolver import Peer
from zonemeta.responses import decode_response

# A node refuses a higher `timeout_ms`.
MAX_ATTEMPT_TIMEOUT_S = 600


def load_credentials(directory: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    return context


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    # No thread can start during the interpreter's exit, or at the limit of the process.
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=target, args=arguments, name="zonemeta-background", daemon=True).start()


class Transport:
    def __init__(
        self,
        endpoints: Sequence[str],
        credentials: str | os.PathLike[str] | None,
        pool_size: int,
        response_margin_s: float,
    ) -> None:
        if isinstance(endpoints, str) or not endpoints or any("/" in endpoint for endpoint in endpoints):
            raise ValueError(f"endpoints is {endpoints!r}; expected a list of HOST:PORT")
        context = None if credentials is None else call_openssl(lambda: load_credentials(Path(credentials)))
        self._context, self._pool_size, self._response_margin_s = context, pool_size, response_margin_s
        self._selector = EndpointSelector(endpoints, context is not None)
        self._pools: dict[Peer, ConnectionPool] = {}
        self._is_closed = False

    def check_open(self) -> None:
        if self._is_closed:
            raise ValueError("the client is closed")

    def close(self) -> None:
        self._is_closed = True
        self._close_unused_pools()

    def send_request(
        self, operation: str, body: Mapping[str, object], timeout_s: float, connect_timeout_s: float
    ) -> Any:
        """Returns the result of `decode_response`. A lost or invalid response is `outcome_unknown`."""
        if self._is_closed:
            return build_error("invalid_argument", "the client is closed")
        sent_at, has_response = time.monotonic(), False
        peer = self._selector.select_peer(sent_at)
        timeout_s = min(timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        data = msgspec.json.encode({**body, "timeout_ms": max(round(timeout_s * 1000), 1)})
        try:
            response = self._get_pool(peer).post_request(
                f"/v1/{operation}", data, timeout_s + self._response_margin_s, connect_timeout_s
            )
            result = decode_response(body, response.status, response.body)
            has_response = True
        except ConnectError as error:
            result = build_error("retry_later", f"cannot connect to {peer}: {error}")
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            result = build_error("outcome_unknown", f"no valid response from {peer}: {error}")
        results = result if isinstance(result, list) else [result]
        failure_count, now = (
            sum(isinstance(result, RetryLater | OutcomeUnknown) for result in results),
            time.monotonic(),
        )
        is_slow, is_unresponsive = now - sent_at >= min(timeout_s, connect_timeout_s) / 2, False
        if failure_count < len(results):
            self._selector.record_service(peer, now)
        # A node that is cut off answers only near the end of `timeout_s`.
        elif not has_response or now - sent_at >= timeout_s / 2:
            is_unresponsive = self._selector.record_unresponsive(peer, sent_at, now)
        if failure_count > 0 and self._selector.leave_peer(peer, now) and is_unresponsive and is_slow:
            self._start_health_checks(min(timeout_s, connect_timeout_s))
        return result

    def _get_pool(self, peer: Peer) -> ConnectionPool:
        if (pool := self._pools.get(peer)) is None:
            pool = self._pools.setdefault(peer, ConnectionPool(peer, self._context, self._pool_size))
            self._close_unused_pools()
        return pool

    def _close_unused_pools(self) -> None:
        for peer, pool in self._pools.copy().items():
            if self._is_closed or peer.is_removed():
                self._pools.pop(peer, None)
                pool.close()

    def _start_health_checks(self, timeout_s: float) -> None:
        """The checks run during the next attempt. If that times out too, the client skips the other hung peers."""
        has_success = threading.Event()

        def check_peer(peer: Peer) -> None:
            if not self._is_closed and self._get_pool(peer).check_health(timeout_s):
                self._selector.clear_suspicion(peer)
                has_success.set()

        def check_groups() -> None:
            for group in self._selector.suspect_next_peers(time.monotonic()):
                for peer in group:
                    start_thread(check_peer, peer)
                # The last group starts within the first half of the attempt.
                has_success.wait(timeout_s / (2 * SCAN_GROUP_COUNT))

        start_thread(check_groups)
