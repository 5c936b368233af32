"""The timeouts and the HTTP attempts of both clients."""

import os
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from zonemeta.calls import Call
from zonemeta.errors import Error
from zonemeta.failover import Failover
from zonemeta.fork_guard import call_openssl
from zonemeta.operations import Operations
from zonemeta.retry import Request
from zonemeta.transport import Transport, load_credentials

MAX_RESPONSE_MARGIN_S = 0.25
MAX_ATTEMPT_TIMEOUT_FACTOR = 1024


class BaseClient(Operations):
    def __init__(
        self,
        endpoints: Sequence[str],
        credentials: str | os.PathLike[str] | None,
        timeout_s: float,
        attempt_timeout_s: float,
        pool_size: int,
    ) -> None:
        # The node answers at `timeout_ms`, so only a silent node takes this much longer.
        self._response_margin_s = min(MAX_RESPONSE_MARGIN_S, timeout_s / 4)
        context = None if credentials is None else call_openssl(lambda: load_credentials(Path(credentials)))
        self._failover = Failover(endpoints, context, pool_size, attempt_timeout_s)
        self._transport = Transport(self._failover, self._response_margin_s)
        self._timeout_s = timeout_s - self._response_margin_s
        self._attempt_timeout_s = attempt_timeout_s

    def _send_http_attempt(
        self,
        call: Call[Any],
        unfinished: Sequence[Request],
        remaining_s: float,
        cancellation: threading.Event | None = None,
    ) -> list[Any]:
        """Blocks, and returns a body or an `Error` for each of `unfinished`."""
        request, sent_at = unfinished[0], time.monotonic()
        timeout_s = min(remaining_s, call.attempt_timeout_factor * self._attempt_timeout_s + call.wait_s)
        # A write that cannot be repeated gets the whole timeout.
        timeout_s = timeout_s if request.is_repeatable() else remaining_s
        body = {"requests": [request.body for request in unfinished]} if call.is_batch else request.body
        result = self._transport.send_request(call.operation, body, timeout_s, request.is_repeatable(), cancellation)
        # Unlike a write, a read that has timed out starts from the beginning.
        if not request.is_write and time.monotonic() - sent_at >= timeout_s / 2:
            call.attempt_timeout_factor = min(2 * call.attempt_timeout_factor, MAX_ATTEMPT_TIMEOUT_FACTOR)
        return list(result) if call.is_batch and not isinstance(result, Error) else [result] * len(unfinished)
