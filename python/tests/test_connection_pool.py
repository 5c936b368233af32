"""Connection reuse, against a mock node."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from zonemeta.connection_pool import ConnectionPool

RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"
TIMEOUT_S = 60


def test_reuse_only_an_open_connection_without_a_pending_response():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(TIMEOUT_S)
        pool = ConnectionPool(f"127.0.0.1:{listener.getsockname()[1]}", None, 1)

        def exchange_messages(connection=None):
            result = executor.submit(pool.post_request, "/", b"", TIMEOUT_S)
            connection = connection or listener.accept()[0]
            connection.settimeout(TIMEOUT_S)
            assert connection.recv(1000).startswith(b"POST / ")
            connection.sendall(RESPONSE)
            assert result.result().body == b"{}"
            return connection

        exchange_messages(exchange_messages()).close()
        with exchange_messages():
            with pytest.raises(TimeoutError):
                pool.post_request("/", b"", 0.05)
            exchange_messages().close()
        pool.close()
        with pytest.raises(ValueError, match="closed"):
            pool.post_request("/", b"", TIMEOUT_S)
