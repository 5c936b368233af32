"""Connection reuse, against a mock node."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from zonemeta.connection_pool import ConnectError, ConnectionPool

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


def test_time_out_while_name_resolution_blocks(monkeypatch):
    has_ended, lookups = threading.Event(), []

    def block_lookup(*arguments, **_options):
        lookups.append(arguments)
        assert has_ended.wait(10), "the request waits for the resolver"
        raise socket.gaierror("no answer")

    monkeypatch.setattr(socket, "getaddrinfo", block_lookup)
    pool = ConnectionPool("node.invalid:1", None, 1)
    for _ in range(3):
        with pytest.raises(ConnectError, match="timed out"):
            pool.post_request("/", b"", 0.05)
    assert len(lookups) <= 1
    has_ended.set()
    with pytest.raises(ConnectError, match="no answer"):
        pool.post_request("/", b"", TIMEOUT_S)


def test_share_one_timeout_among_all_addresses_and_the_handshake(monkeypatch):
    now_s, timeouts_s = [0.0], []

    def connect_last_address(connection, address):
        now_s[0] += connection.gettimeout() if address[1] < 3 else 0.5
        timeouts_s.append(connection.gettimeout())
        if address[1] < 3:
            raise TimeoutError("timed out")

    class SilentSocket(socket.socket):
        def do_handshake(self):
            now_s[0] += self.gettimeout()
            raise TimeoutError("the handshake timed out")

    class SilentContext:
        def wrap_socket(self, connection, **_options):
            return SilentSocket(fileno=connection.detach())

    addresses = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in (1, 2, 3)]

    def find_addresses(host, port, *_arguments, **_options):
        return addresses if host == "node.invalid" else [addresses[port - 1]]

    monkeypatch.setattr(socket, "getaddrinfo", find_addresses)
    monkeypatch.setattr(socket.socket, "connect", connect_last_address)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    with pytest.raises(ConnectError, match="handshake"):
        ConnectionPool("node.invalid:1", SilentContext(), 1).post_request("/", b"", TIMEOUT_S)
    assert len(timeouts_s) == 3
    assert now_s[0] == pytest.approx(TIMEOUT_S)
