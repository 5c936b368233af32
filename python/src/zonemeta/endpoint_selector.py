"""Selects the endpoint that all calls of a client use."""

import math
from collections.abc import Iterator

# After an endpoint is found unresponsive, a failure leads to no unresponsive one for this long while another remains.
PROBE_INTERVAL_S = 30
# The number of endpoints whose health is checked after a timeout.
HEALTH_CHECK_COUNT = 8
# If all those checks fail, the next timeout checks up to this many groups of that size, once per `PROBE_INTERVAL_S`.
SCAN_GROUP_COUNT = 32


class EndpointSelector:
    """Keeps to one endpoint until an attempt on it fails.

    A rejection ends an attempt at once, but an endpoint in a lost zone holds every call for a whole attempt. A plain
    rotation would therefore spend an overload almost entirely in the lost zone.

    It has no lock, because a child would inherit it in any state. A race costs at most one attempt.
    """

    def __init__(self, endpoint_count: int) -> None:
        self.index = 0
        self._served_at = [-math.inf] * endpoint_count
        # When each endpoint was last unresponsive, or None if it has served a request since.
        self._unresponsive_at: list[float | None] = [None] * endpoint_count
        # Whether the latest health check of each endpoint has failed or is unanswered.
        self._is_suspect = [False] * endpoint_count
        # Whether no check or request has succeeded since the latest checks began.
        self._are_checks_failing = False
        self._scanned_at = -math.inf

    def record_service(self, index: int, now: float) -> None:
        self._served_at[index], self._unresponsive_at[index] = now, None
        self.clear_suspicion(index)

    def clear_suspicion(self, index: int) -> None:
        self._is_suspect[index] = self._are_checks_failing = False

    def suspect_next_endpoints(self, now: float) -> Iterator[list[int]]:
        """Yields groups of the endpoints that follow the current one, for health checks, until one succeeds."""
        count, current, group_count = len(self._served_at), self.index, 1
        if self._are_checks_failing and now - self._scanned_at >= PROBE_INTERVAL_S:
            self._scanned_at, group_count = now, SCAN_GROUP_COUNT
        self._are_checks_failing = True
        indexes = [(current + offset) % count for offset in range(1, min(count, group_count * HEALTH_CHECK_COUNT + 1))]
        for start in range(0, len(indexes), HEALTH_CHECK_COUNT):
            group = indexes[start : start + HEALTH_CHECK_COUNT]
            for index in group:
                self._is_suspect[index] = True
            yield group
            if not self._are_checks_failing:
                return

    def record_unresponsive(self, index: int, sent_at: float, now: float) -> bool:
        """Returns False if the endpoint has served other requests since `sent_at`, and so only waits for a shard."""
        if is_unresponsive := self._served_at[index] <= sent_at:
            self._unresponsive_at[index] = now
        return is_unresponsive

    def leave_endpoint(self, index: int, now: float) -> bool:
        """Returns False, and has no effect, if an earlier failure has already left `index`."""
        count = len(self._served_at)
        times = {other: time for other, time in enumerate(self._unresponsive_at) if time is not None}
        rotation = [(index + offset) % count for offset in range(1, count + 1)]
        # A node that is not ready may still serve, so a failed check matters only after an unresponsive endpoint.
        if index in times:
            rotation.sort(key=self._is_suspect.__getitem__)
        next_index = next((other for other in rotation if other not in times), None)
        if next_index is None or (times and now - max(times.values()) >= PROBE_INTERVAL_S):
            next_index = min(times, key=times.__getitem__)
        if is_current := self.index == index:
            self.index = next_index
        return is_current
