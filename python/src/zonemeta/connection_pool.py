"""Keeps HTTP connections to one peer.

urllib3 took five times the processor time of the rest of a call, and libcurl repeats a request whose connection breaks.
"""

import contextlib
import errno
import functools
import math
import os
import selectors
import socket
import ssl
import time
from collections.abc import Callable
from http import HTTPStatus
from typing import TypeVar

import httptools

from zonemeta.fork_guard import call_openssl
from zonemeta.resolver import Peer

RECEIVE_BYTES = 64 << 10
MAX_RESPONSE_BYTES = 256 << 20
CHECK_INTERVAL_S = 0.25
KEEPALIVE_COUNT = 2
CALL_ID_HEADER = "zonemeta-call-id"
# Windows lacks `poll`, and `select` fails for high descriptors elsewhere.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

T = TypeVar("T")
# Raises `OSError` to end the attempt. Returns the timeout for `set_keepalive`, or None if a lost connection may stay undetected.
AttemptCheck = Callable[[], float | None]


class ConnectError(OSError):
    """No byte of the request was sent."""


class Response:
    """Has the callbacks of `httptools`."""

    def __init__(self) -> None:
        self.body = bytearray()
        self.status = 0
        self.call_id: bytes | None = None
        self.is_complete = False

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == CALL_ID_HEADER.encode():
            self.call_id = value

    def on_body(self, chunk: bytes) -> None:
        self.body += chunk

    def on_message_complete(self) -> None:
        self.is_complete = True


class ConnectionPool:
    """Safe across threads and forks. It has no lock, because a child would inherit it in any state."""

    def __init__(self, peer: Peer, context: ssl.SSLContext | None, max_idle_count: int) -> None:
        self.peer = peer
        self._context = context
        self._max_idle_count = max_idle_count
        # Each with the PID that opened it. `append` and `pop` are atomic.
        self._idle_connections: list[tuple[int, socket.socket]] = []

    def close(self) -> None:
        """Interrupts no request, and keeps no connection afterwards."""
        self._max_idle_count = 0
        self._close_idle_connections()

    def _close_idle_connections(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    def post_request(
        self,
        path: str,
        body: bytes,
        timeout_s: float,
        connect_timeout_s: float = math.inf,
        check_attempt: AttemptCheck = lambda: None,
    ) -> Response:
        """The response's body is truncated if the node closed the connection.

        Calls `check_attempt` after each `CHECK_INTERVAL_S` without a byte of the response.
        """
        return self._send_request(f"POST {path}", body, timeout_s, connect_timeout_s, check_attempt)

    def check_health(self, timeout_s: float) -> bool:
        try:
            return self._send_request("GET /health", b"", timeout_s, timeout_s, lambda: None).status == HTTPStatus.OK
        except OSError:
            return False

    def _send_request(
        self,
        method_and_path: str,
        body: bytes,
        timeout_s: float,
        connect_timeout_s: float,
        check_attempt: AttemptCheck,
    ) -> Response:
        deadline, pid, call_id = time.monotonic() + timeout_s, os.getpid(), os.urandom(8).hex()
        connection = self._take_idle_connection() or self._open_connection(min(timeout_s, connect_timeout_s))
        endpoint = self.peer.resolver.endpoint
        header = f"{method_and_path} HTTP/1.1\r\nHost: {endpoint}\r\n{CALL_ID_HEADER}: {call_id}\r\n"
        is_reusable = False
        try:
            send_bytes(connection, f"{header}Content-Length: {len(body)}\r\n\r\n".encode() + body, deadline)
            response = read_response(connection, deadline, check_attempt)
            # Release 0.2.0 does not repeat the header.
            if response.call_id not in (None, call_id.encode()):
                raise OSError(f"{CALL_ID_HEADER} is {response.call_id!r}; expected {call_id!r}")
            is_reusable = response.is_complete
            return response
        except TimeoutError:
            # If the network has lost them too, each would cost another attempt.
            self._close_idle_connections()
            raise
        finally:
            if is_reusable and len(self._idle_connections) < self._max_idle_count:
                self._idle_connections.append((pid, connection))
            else:
                connection.close()
            # Another thread may have closed the pool since the comparison.
            if self._max_idle_count == 0:
                self.close()

    def _take_idle_connection(self) -> socket.socket | None:
        with contextlib.suppress(IndexError):
            while True:
                pid, connection = self._idle_connections.pop()
                # An idle connection is readable only after the node has closed it.
                if pid == os.getpid() and not is_readable(connection):
                    return connection
                # This sends nothing, so an inherited connection stays open in the parent.
                connection.close()
        return None

    def _open_connection(self, timeout_s: float) -> socket.socket:
        deadline = time.monotonic() + timeout_s
        try:
            address = self.peer.resolve_address(timeout_s)
            with contextlib.ExitStack() as cleanup:
                connection = socket.create_connection(address, compute_remaining_time(deadline))
                cleanup.enter_context(connection)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if self._context is not None:
                    connection = start_tls(connection, self._context, self.peer.resolver.host, deadline)
                cleanup.pop_all()
                return connection
        except OSError as error:
            raise ConnectError(str(error)) from error


def start_tls(connection: socket.socket, context: ssl.SSLContext, host: str, deadline: float) -> ssl.SSLSocket:
    connection.setblocking(False)
    wrapped = call_openssl(lambda: context.wrap_socket(connection, server_hostname=host, do_handshake_on_connect=False))
    try:
        run_socket_operation(wrapped, wrapped.do_handshake, deadline)
    except BaseException:
        wrapped.close()
        raise
    return wrapped


def run_socket_operation(connection: socket.socket, operation: Callable[[], T], deadline: float) -> T:
    """A TLS socket is non-blocking, so that a fork never waits for the network."""
    remaining_s = compute_remaining_time(deadline)
    if not isinstance(connection, ssl.SSLSocket):
        connection.settimeout(remaining_s)
        return operation()
    while True:
        try:
            return call_openssl(operation)
        except ssl.SSLWantReadError:
            event = selectors.EVENT_READ
        except ssl.SSLWantWriteError:
            event = selectors.EVENT_WRITE
        wait_for_event(connection, event, compute_remaining_time(deadline))


def send_bytes(connection: socket.socket, data: bytes, deadline: float) -> None:
    unsent = memoryview(data)
    while unsent:
        unsent = unsent[run_socket_operation(connection, functools.partial(connection.send, unsent), deadline) :]


def wait_for_event(connection: socket.socket, event: int, timeout_s: float) -> bool:
    selector = Selector()
    selector.register(connection, event)
    return bool(selector.select(timeout_s))


def is_readable(connection: socket.socket) -> bool:
    return wait_for_event(connection, selectors.EVENT_READ, 0)


def compute_remaining_time(deadline: float) -> float:
    if (remaining_s := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return remaining_s


def set_keepalive(connection: socket.socket, timeout_s: float) -> None:
    """Makes the kernel end the connection after `timeout_s` without an acknowledgement. 0 restores the default."""
    interval_s = max(round(timeout_s / (KEEPALIVE_COUNT + 1)), 1)
    options = {"TCP_KEEPIDLE": interval_s, "TCP_KEEPINTVL": interval_s, "TCP_KEEPCNT": KEEPALIVE_COUNT}
    # The kernel sends no probe while the request is unacknowledged.
    options["TCP_USER_TIMEOUT"] = math.ceil(timeout_s * 1000)
    for name, value in options.items():
        # Only Linux has all of them.
        with contextlib.suppress(AttributeError, OSError):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, timeout_s > 0)


def receive_chunk(connection: socket.socket, deadline: float, check_attempt: Callable[[], None]) -> bytes:
    while True:
        check_at = min(deadline, time.monotonic() + CHECK_INTERVAL_S)
        try:
            return run_socket_operation(connection, lambda: connection.recv(RECEIVE_BYTES), check_at)
        except TimeoutError as error:
            if check_at == deadline or error.errno == errno.ETIMEDOUT:
                raise
        check_attempt()


def read_response(connection: socket.socket, deadline: float, check_attempt: AttemptCheck) -> Response:
    has_keepalive = False

    def check_connection() -> None:
        nonlocal has_keepalive
        if (timeout_s := check_attempt()) is not None and not has_keepalive:
            has_keepalive = True
            set_keepalive(connection, timeout_s)

    response, size_bytes = Response(), 0
    parser = httptools.HttpResponseParser(response)
    while not response.is_complete:
        if not (chunk := receive_chunk(connection, deadline, check_connection)):
            break
        if (size_bytes := size_bytes + len(chunk)) > MAX_RESPONSE_BYTES:
            raise OSError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        try:
            parser.feed_data(chunk)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise OSError(f"the response is not HTTP: {error}") from error
    # The connection's next request may be a write that cannot be repeated, which must outlast a short partition.
    if has_keepalive and response.is_complete:
        set_keepalive(connection, 0)
    response.status = parser.get_status_code()
    return response
