"""Decides when to repeat a request, and what its final error may claim."""

import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from zonemeta.arguments import check_write_fields, copy_fields
from zonemeta.errors import Error, OutcomeUnknown, RetryLater, build_error

FIRST_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0
MIN_SHORTENED_BACKOFF_S = 0.2
# These are recorded under the request ID, so they also decide every earlier attempt.
RECORDED_CODES = ("precondition_failed", "request_aborted", "no_such_upload", "invalid_part")


@dataclass
class Request:
    """Has its own copy of `body`. With an invalid one, it has its `result` from the start, and is never sent."""

    body: dict[str, Any]
    is_write: bool
    is_idempotent: bool = False
    result: Any = None
    # Whether an attempt may have been executed without its response arriving.
    is_ambiguous: bool = False

    def __post_init__(self) -> None:
        try:
            self.body = copy_fields(self.body)
            if self.is_write:
                check_write_fields(self.body)
        except TypeError as error:
            self.result = build_error("invalid_argument", str(error))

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


class RetrySchedule:
    """The attempts of one call. Its user sends `unfinished`, and sleeps."""

    def __init__(self, requests: Sequence[Request], timeout_s: float) -> None:
        self.unfinished = [request for request in requests if request.result is None]
        self.remaining_s = timeout_s
        self._deadline = time.monotonic() + timeout_s
        self._backoff_s = FIRST_BACKOFF_S

    def record_results(self, results: Sequence[Any]) -> float | None:
        """Takes one result for each of `unfinished`. Returns the delay before the next attempt, or None without one."""
        pairs = zip(self.unfinished, results, strict=True)
        self.unfinished = [request for request, result in pairs if request.record_result(result)]
        if not self.unfinished:
            return None
        hint_ms = max(result.retry_after_ms for result in results if isinstance(result, Error))
        delay_s = max(self._backoff_s, hint_ms / 1000) * random.uniform(1, 2)
        self._backoff_s = min(2 * self._backoff_s, MAX_BACKOFF_S)
        remaining_s = self._deadline - time.monotonic()
        # A long backoff would end the call well before its timeout.
        if remaining_s / 2 >= max(MIN_SHORTENED_BACKOFF_S, hint_ms / 1000):
            return min(delay_s, remaining_s / 2)
        return delay_s if delay_s < remaining_s else None

    def update_remaining_time(self) -> bool:
        """Returns whether any remains. A suspended or busy process sleeps longer than the delay."""
        self.remaining_s = self._deadline - time.monotonic()
        return self.remaining_s > 0


def repeat_requests(
    requests: Sequence[Request],
    send_attempt: Callable[[Sequence[Request], float], Sequence[Any]],
    timeout_s: float,
) -> None:
    """`send_attempt` takes the unfinished requests and the remaining time, and returns one result for each."""
    schedule = RetrySchedule(requests, timeout_s)
    while schedule.unfinished:
        if (delay_s := schedule.record_results(send_attempt(schedule.unfinished, schedule.remaining_s))) is None:
            return
        time.sleep(delay_s)
        if not schedule.update_remaining_time():
            return
