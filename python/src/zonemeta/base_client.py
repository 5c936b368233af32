"""The timeouts and the HTTP attempts of both clients."""

import os
from collections.abc import Sequence
from typing import Any

from zonemeta.calls import Call
from zonemeta.errors import Error
from zonemeta.operations import Operations
from zonemeta.retry import Request
from zonemeta.transport import Transport

MAX_RESPONSE_MARGIN_S = 0.25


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
        self._transport = Transport(endpoints, credentials, pool_size, self._response_margin_s)
        self._timeout_s = timeout_s - self._response_margin_s
        self._attempt_timeout_s = attempt_timeout_s

    def _send_http_attempt(self, call: Call[Any], unfinished: Sequence[Request], remaining_s: float) -> list[Any]:
        """Blocks, and returns a body or an `Error` for each of `unfinished`."""
        timeout_s = min(remaining_s, self._attempt_timeout_s + call.wait_s)
        if call.is_batch:
            body = {"requests": [request.body for request in unfinished]}
            result = self._transport.send_request(call.operation, body, timeout_s, timeout_s)
            return [result] * len(unfinished) if isinstance(result, Error) else list(result)
        [request] = unfinished
        # A write that cannot be repeated gets the whole timeout.
        timeout_s = timeout_s if request.is_repeatable() else remaining_s
        return [self._transport.send_request(call.operation, request.body, timeout_s, self._attempt_timeout_s)]
