"""The client for asyncio."""

import asyncio
import os
import threading
import time
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Self, TypeVar

from zonemeta.base_client import BaseClient
from zonemeta.calls import Call, Listing
from zonemeta.errors import build_error
from zonemeta.permit_queue import PermitQueue
from zonemeta.retry import Request, RetrySchedule

# The operations on one key. Listings use HTTP, because a page would delay the other calls of the stream.
STREAMED_OPERATIONS = {
    *("get_object", "put_object", "delete_object", "relocate_object", "update_metadata", "get_outcome"),
    *("create_upload", "put_part", "complete_upload", "abort_upload"),
}
# A stream runs no more calls at a time.
MAX_CALL_COUNT = 4096

T = TypeVar("T")


class AsyncClient(BaseClient):
    """Has the operations of `Client`, for the tasks of one event loop. Requires `zonemeta[grpc]`.

    At most `max_call_count` calls are in progress or in a backoff. Further ones wait, in order, for up to half of
    `timeout_s`, and then raise `RetryLater`.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        credentials: str | os.PathLike[str] | None = None,
        timeout_s: float = 10,
        attempt_timeout_s: float = 2,
        pool_size: int = 32,
        max_call_count: int = 256,
    ) -> None:
        from zonemeta.async_transport import AsyncTransport

        if not 1 <= max_call_count <= MAX_CALL_COUNT:
            raise ValueError(f"max_call_count is {max_call_count}; expected 1 to {MAX_CALL_COUNT}")
        super().__init__(endpoints, credentials, timeout_s, attempt_timeout_s, pool_size)
        self._streams = AsyncTransport(self._failover, credentials, self._response_margin_s)
        self._max_call_count, self._permits = max_call_count, PermitQueue(max_call_count)
        # It starts a thread only if none is idle.
        self._executor = ThreadPoolExecutor(max_call_count + 1, "zonemeta-http")
        # One attempt of a cancelled call runs to its end, so that it can reveal a failed peer.
        self._detached_attempt: Future[list[Any]] | None = None

    async def close(self) -> None:
        """Calls in progress make no further attempt."""
        self._failover.close()
        self._executor.shutdown(wait=False)
        await self._streams.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _execute_call(self, call: Call[T]) -> T:
        schedule = RetrySchedule(call.requests, self._timeout_s + call.wait_s)
        # A call that started near its deadline would add load, and end with an unknown outcome.
        has_permit = await self._permits.acquire_permit(self._timeout_s / 2)
        try:
            if not (has_permit and schedule.update_remaining_time()):
                message = f"the call has waited too long for one of max_call_count, {self._max_call_count}"
                schedule.record_results([build_error("retry_later", message) for _ in schedule.unfinished])
            elif schedule.unfinished:
                await self._repeat_attempts(call, schedule)
        finally:
            if has_permit:
                self._permits.release_permit()
        return call.get_result()

    async def _repeat_attempts(self, call: Call[Any], schedule: RetrySchedule) -> None:
        while (delay_s := schedule.record_results(await self._send_attempt(call, schedule))) is not None:
            await asyncio.sleep(delay_s)
            if not schedule.update_remaining_time():
                return

    async def _send_attempt(self, call: Call[Any], schedule: RetrySchedule) -> list[Any]:
        requests, remaining_s = schedule.unfinished, schedule.remaining_s
        if self._failover.is_closed:
            return [build_error("invalid_argument", "the client is closed") for _ in requests]
        if call.operation in STREAMED_OPERATIONS:
            return [await self._streams.send_request(call.operation, requests[0].body, remaining_s)]
        return await self._send_attempt_in_thread(call, requests, remaining_s)

    async def _send_attempt_in_thread(self, call: Call[Any], requests: list[Request], remaining_s: float) -> list[Any]:
        deadline, cancellation = time.monotonic() + remaining_s, threading.Event()

        def send_attempt() -> list[Any]:
            return self._send_http_attempt(call, requests, deadline - time.monotonic(), cancellation)

        try:
            attempt = self._executor.submit(send_attempt)
        except RuntimeError as error:
            # If only the start of a thread has failed, another thread executes the queued attempt.
            return [build_error("outcome_unknown", f"cannot start the attempt: {error}") for _ in requests]
        result = asyncio.wrap_future(attempt)
        try:
            await asyncio.wait([result], timeout=remaining_s / 2)
            if attempt.cancel():
                return [build_error("retry_later", "cancelled calls still occupy all threads") for _ in requests]
            return await result
        except asyncio.CancelledError:
            result.cancel()
            previous = self._detached_attempt
            if not attempt.cancel() and call.wait_s == 0 and (previous is None or previous.done()):
                self._detached_attempt = attempt
            else:
                cancellation.set()
            raise

    async def _iterate_listing(self, listing: Listing[T]) -> AsyncIterator[T]:
        call: Call[Any] | None = listing.first_call
        while call is not None:
            page = await self._execute_call(call)
            call = listing.build_next_call(page)
            for item in listing.get_items(page):
                yield item
