"""Sends one attempt of an operation to one node."""

import contextlib
import os
import random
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
    """Orders the endpoints at random, so that clients spread over them."""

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
        self._pools = [ConnectionPool(endpoint, context, pool_size) for endpoint in endpoints]
        random.shuffle(self._pools)
        self._selector = EndpointSelector(len(self._pools))
        self._response_margin_s = response_margin_s
        self._prefetching_pid: int | None = None

    def close(self) -> None:
        for pool in self._pools:
            pool.close()

    def send_request(
        self, operation: str, body: Mapping[str, object], timeout_s: float, connect_timeout_s: float
    ) -> Any:
        """Returns the result of `decode_response`. A lost or invalid response is `outcome_unknown`."""
        self._prefetch_addresses()
        index, sent_at, has_response = self._selector.index, time.monotonic(), False
        pool, address = self._pools[index], None
        timeout_s = min(timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        data = msgspec.json.encode({**body, "timeout_ms": max(round(timeout_s * 1000), 1)})
        try:
            response = pool.post_request(
                f"/v1/{operation}", data, timeout_s + self._response_margin_s, connect_timeout_s
            )
            address = response.address
            result = decode_response(body, response.status, response.body)
            has_response = True
        except ConnectError as error:
            result = build_error("retry_later", f"cannot connect to {pool.endpoint}: {error}")
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            result = build_error("outcome_unknown", f"no valid response from {pool.endpoint}: {error}")
        results = result if isinstance(result, list) else [result]
        failure_count, now = (
            sum(isinstance(result, RetryLater | OutcomeUnknown) for result in results),
            time.monotonic(),
        )
        is_slow, is_unresponsive = now - sent_at >= min(timeout_s, connect_timeout_s) / 2, False
        if failure_count < len(results):
            self._selector.record_service(index, now)
            if address is not None:
                pool.resolver.record_service(address, now)
        # A node that is cut off answers only near the end of `timeout_s`.
        elif not has_response or now - sent_at >= timeout_s / 2:
            is_unresponsive = self._selector.record_unresponsive(index, sent_at, now)
            # The other addresses of the host can keep the endpoint responsive.
            if address is not None:
                pool.resolver.record_unresponsive(address, sent_at)
        elif failure_count > 0 and address is not None:
            pool.resolver.record_rejection(address, sent_at)
        if failure_count > 0 and self._selector.leave_endpoint(index, now) and is_unresponsive and is_slow:
            self._start_health_checks(min(timeout_s, connect_timeout_s))
        return result

    def _start_health_checks(self, timeout_s: float) -> None:
        """The checks run during the next attempt. If that times out too, the client skips the other hung endpoints."""
        has_success = threading.Event()

        def check_endpoint(index: int) -> None:
            if self._pools[index].check_health(timeout_s):
                self._selector.clear_suspicion(index)
                has_success.set()

        def check_groups() -> None:
            for group in self._selector.suspect_next_endpoints(time.monotonic()):
                for index in group:
                    start_thread(check_endpoint, index)
                # The last group starts within the first half of the attempt.
                has_success.wait(timeout_s / (2 * SCAN_GROUP_COUNT))

        start_thread(check_groups)

    def _prefetch_addresses(self) -> None:
        """Lets a failover do without name servers. The constructor starts no thread, as a fork may follow it."""
        if self._prefetching_pid != os.getpid():
            self._prefetching_pid = os.getpid()
            for pool in self._pools:
                pool.resolver.prefetch_addresses()
