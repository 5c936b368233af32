"""Keeps `os.fork` and the client's use of OpenSSL mutually exclusive.

OpenSSL runs without the interpreter's lock. A child would inherit the locks that another thread holds in it, and block
without a timeout. The state is in sets, not in locks, because a signal handler may fork or call at any point.
"""

import os
import sys
import threading
import time
from collections.abc import Callable
from typing import TypeVar

# Limits each wait, in case a finalizer within a guarded call needs a lock that the forking thread holds.
WAIT_TIMEOUT_S = 10
# Limits the wait if another thread has reused the native ID of one that has exited.
EXIT_TIMEOUT_S = 1
POLL_INTERVAL_S = 0.001

T = TypeVar("T")

# Both have values of `threading.get_ident`.
_calling_threads: set[int] = set()
_forking_threads: set[int] = set()
# The native ID of each thread that may still run the destructors of OpenSSL, with the deadline for its exit.
_exit_deadlines: dict[int, float] = {}
_thread_state = threading.local()


class ExitRecorder:
    """Is finalized when its thread leaves the interpreter. OpenSSL frees its thread-local state after that."""

    def __init__(self) -> None:
        self._pid, self._native_id = os.getpid(), threading.get_native_id()

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        # A child finalizes the recorders of its parent's threads.
        if not is_finalizing() and self._pid == os.getpid():
            _call_between_forks(self._record_exit)

    def _record_exit(self) -> None:
        _remove_exited_threads()
        _exit_deadlines[self._native_id] = time.monotonic() + EXIT_TIMEOUT_S


def call_openssl(operation: Callable[[], T]) -> T:
    """`operation` must not wait for the network, because a fork waits for it."""
    if not hasattr(_thread_state, "exit_recorder"):
        _thread_state.exit_recorder = ExitRecorder()
    return _call_between_forks(operation)


def _call_between_forks(operation: Callable[[], T]) -> T:
    thread_id = threading.get_ident()

    def try_register_call() -> bool:
        _calling_threads.add(thread_id)
        if is_fork_pending := bool(_forking_threads - {thread_id}):
            _calling_threads.discard(thread_id)
        return not is_fork_pending

    try:
        _wait_until(try_register_call)
        return operation()
    finally:
        _calling_threads.discard(thread_id)


def _wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition() and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_S)


def _remove_exited_threads() -> None:
    """Only Linux shows when the destructors of a thread have ended."""
    for native_id, deadline in _exit_deadlines.copy().items():
        if time.monotonic() >= deadline or not os.access(f"/proc/self/task/{native_id}", os.F_OK):
            _exit_deadlines.pop(native_id, None)


def _is_openssl_idle() -> bool:
    _remove_exited_threads()
    return not (_calling_threads - {threading.get_ident()} or _exit_deadlines)


def _prepare_fork() -> None:
    _forking_threads.add(threading.get_ident())
    _wait_until(_is_openssl_idle)


def _finish_fork() -> None:
    _forking_threads.discard(threading.get_ident())


def _reset_child() -> None:
    _calling_threads.clear()
    _forking_threads.clear()
    _exit_deadlines.clear()


# Windows has no fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_prepare_fork, after_in_parent=_finish_fork, after_in_child=_reset_child)
