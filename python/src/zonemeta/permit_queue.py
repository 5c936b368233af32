"""Bounds the calls in progress of an `AsyncClient`."""

import asyncio
from collections import deque


def resolve_waiter(waiter: asyncio.Future[bool], has_permit: bool) -> bool:
    """Returns False if `waiter` has expired or was cancelled."""
    if is_waiting := not waiter.done():
        waiter.set_result(has_permit)
    return is_waiting


class PermitQueue:
    """A semaphore with a timeout. `asyncio.Semaphore` scans its waiters, which is slow once thousands time out."""

    def __init__(self, permit_count: int) -> None:
        self._free_count = permit_count
        self._waiters: deque[asyncio.Future[bool]] = deque()

    async def acquire_permit(self, timeout_s: float) -> bool:
        if self._free_count > 0:
            self._free_count -= 1
            return True
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[bool] = loop.create_future()
        self._waiters.append(waiter)
        timer = loop.call_later(timeout_s, resolve_waiter, waiter, False)
        try:
            return await waiter
        except asyncio.CancelledError:
            # The task can be cancelled after it was given the permit.
            if not waiter.cancelled() and waiter.result():
                self.release_permit()
            raise
        finally:
            timer.cancel()

    def release_permit(self) -> None:
        while self._waiters:
            if resolve_waiter(self._waiters.popleft(), True):
                return
        self._free_count += 1
