"""Runs threads that use OpenSSL, and delays a fork until they have exited.

A child would otherwise inherit the locks that they hold, and block in its first TLS handshake without a timeout.
"""

import os
import threading
import time
from collections.abc import Callable

# Limits the wait if another thread has reused the `native_id` of one that has exited.
EXIT_TIMEOUT_S = 1
EXIT_POLL_INTERVAL_S = 0.001

_threads: set[threading.Thread] = set()


def start_thread(target: Callable[[], None]) -> None:
    """`target` must have a timeout."""
    _threads.difference_update([thread for thread in _threads.copy() if not is_running(thread)])
    thread = threading.Thread(target=target, name="zonemeta-background", daemon=True)
    thread.start()
    _threads.add(thread)


def is_running(thread: threading.Thread) -> bool:
    """OpenSSL frees its thread-local state after `Thread.join` returns. Only Linux shows when that has ended."""
    return thread.is_alive() or os.access(f"/proc/self/task/{thread.native_id}", os.F_OK)


def join_threads() -> None:
    for thread in _threads.copy():
        if thread.is_alive():
            thread.join()
        deadline = time.monotonic() + EXIT_TIMEOUT_S
        while is_running(thread) and time.monotonic() < deadline:
            time.sleep(EXIT_POLL_INTERVAL_S)
        _threads.discard(thread)


# Windows has no fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=join_threads)
