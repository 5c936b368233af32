"""Keeps HTTP connections to one node.

urllib3 took five times the processor time of the rest of a call, and libcurl repeats a request whose connection breaks.
"""

import selectors
import socket
import ssl
import threading
import time
from urllib.parse import urlsplit

import httptools

RECEIVE_BYTES = 64 << 10
MAX_RESPONSE_BYTES = 256 << 20
# Windows lacks `poll`, and `select` fails for high descriptors elsewhere.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class ConnectError(OSError):
    """No byte of the request was sent."""


class Response:
    """Has the callbacks of `httptools`."""

    def __init__(self) -> None:
        self.body = bytearray()
        self.is_complete = False

    def on_body(self, chunk: bytes) -> None:
        self.body += chunk

    def on_message_complete(self) -> None:
        self.is_complete = True


class ConnectionPool:
    """Thread-safe."""

    def __init__(self, endpoint: str, context: ssl.SSLContext | None, max_idle_count: int) -> None:
        url = urlsplit(f"//{endpoint}")
        if not url.hostname or not endpoint.isprintable():
            raise ValueError(f"endpoint is {endpoint!r}; expected HOST:PORT")
        self.endpoint = endpoint
        self._address = (url.hostname, url.port or (443 if context else 80))
        self._context = context
        self._max_idle_count = max_idle_count
        self._idle_connections: list[socket.socket] = []
        self._is_closed = False
        self._lock = threading.Lock()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            while self._idle_connections:
                self._idle_connections.pop().close()

    def post_request(self, path: str, body: bytes, timeout_s: float) -> bytearray:
        """Returns the response's body, whatever its status. It is truncated if the node closed the connection."""
        deadline = time.monotonic() + timeout_s
        connection = self._take_idle_connection() or self._open_connection(timeout_s)
        header = f"POST {path} HTTP/1.1\r\nHost: {self.endpoint}\r\nContent-Length: {len(body)}\r\n\r\n"
        is_reusable = False
        try:
            set_deadline(connection, deadline)
            connection.sendall(header.encode() + body)
            response = read_response(connection, deadline)
            is_reusable = response.is_complete
            return response.body
        finally:
            with self._lock:
                if is_reusable and not self._is_closed and len(self._idle_connections) < self._max_idle_count:
                    self._idle_connections.append(connection)
                else:
                    connection.close()

    def _take_idle_connection(self) -> socket.socket | None:
        with self._lock:
            if self._is_closed:
                raise ValueError("the client is closed")
            while self._idle_connections:
                connection, selector = self._idle_connections.pop(), Selector()
                selector.register(connection, selectors.EVENT_READ)
                # An idle connection is readable only after the node has closed it.
                if not selector.select(0):
                    return connection
                connection.close()
        return None

    def _open_connection(self, timeout_s: float) -> socket.socket:
        try:
            connection = socket.create_connection(self._address, timeout_s)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._context is None:
                return connection
            return self._context.wrap_socket(connection, server_hostname=self._address[0])
        except OSError as error:
            raise ConnectError(str(error)) from error


def set_deadline(connection: socket.socket, deadline: float) -> None:
    if (remaining_s := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    connection.settimeout(remaining_s)


def read_response(connection: socket.socket, deadline: float) -> Response:
    response, size_bytes = Response(), 0
    parser = httptools.HttpResponseParser(response)
    while not response.is_complete:
        set_deadline(connection, deadline)
        if not (chunk := connection.recv(RECEIVE_BYTES)):
            break
        if (size_bytes := size_bytes + len(chunk)) > MAX_RESPONSE_BYTES:
            raise OSError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        try:
            parser.feed_data(chunk)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise OSError(f"the response is not HTTP: {error}") from error
    return response
