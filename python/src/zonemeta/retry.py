"""Decides when to repeat a request, and what its final error may claim."""

import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from zonemeta.errors import Error, OutcomeUnknown, RetryLater, build_error

FIRST_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0
# These are recorded under the request ID, so they also decide every earlier attempt.
RECORDED_CODES = ("precondition_failed", "request_aborted", "no_such_upload", "invalid_part")


@dataclass
class Request:
    body: dict[str, Any]
    is_write: bool
    is_idempotent: bool = False
    result: Any = None
    # Whether an attempt may have been executed without its response arriving.
    is_ambiguous: bool = False

    def is_repeatable(self) -> bool:
        return not self.is_write or self.is_idempotent or "request_id" in self.body

    def record_result(self, result: Any) -> bool:
        """Returns whether the request should be repeated."""
        self.result = result
        if not isinstance(result, Error):
            return False
        is_unknown = isinstance(result, OutcomeUnknown)
        self.is_ambiguous |= is_unknown
        request_id = self.body.get("request_id")
        if not self.is_write and is_unknown:
            self.result = build_error("retry_later", result.message)
        elif self.is_write and self.is_ambiguous and result.code not in RECORDED_CODES:
            self.result = build_error("outcome_unknown", result.message if is_unknown else str(result), request_id)
        return isinstance(result, RetryLater) or (is_unknown and self.is_repeatable())


def repeat_requests(
    requests: Sequence[Request],
    send_attempt: Callable[[Sequence[Request], float], Sequence[Any]],
    timeout_s: float,
) -> None:
    """`send_attempt` takes the unfinished requests and the remaining time, and returns one result for each."""
    deadline = time.monotonic() + timeout_s
    remaining_s, backoff_s = timeout_s, FIRST_BACKOFF_S
    while requests:
        results = list(zip(requests, send_attempt(requests, remaining_s), strict=True))
        requests = [request for request, result in results if request.record_result(result)]
        hint_ms = max(result.retry_after_ms if isinstance(result, Error) else 0 for _, result in results)
        delay_s = max(backoff_s, hint_ms / 1000) * random.uniform(1, 2)
        if not requests or time.monotonic() + delay_s >= deadline:
            return
        time.sleep(delay_s)
        # A suspended or busy process sleeps longer than `delay_s`.
        if (remaining_s := deadline - time.monotonic()) <= 0:
            return
        backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
