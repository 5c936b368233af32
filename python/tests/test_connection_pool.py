"""Connection reuse, against a mock node."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import zonemeta
from zonemeta.connection_pool import ConnectError, ConnectionPool
from zonemeta.resolver import Resolver

RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"
TIMEOUT_S = 60


def create_pool(endpoint, context=None):
    return ConnectionPool(Resolver(endpoint, context is not None).peers[0], context, 1)


def test_reuse_only_an_open_connection_without_a_pending_response():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(TIMEOUT_S)
        pool = create_pool(f"127.0.0.1:{listener.getsockname()[1]}")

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
            with exchange_messages() as connection:
                pool.close()
                assert connection.recv(1) == b""


def test_refuse_a_call_after_the_close():
    with zonemeta.Client(["127.0.0.1:1"]) as client:
        pass
    with pytest.raises(ValueError, match="closed"):
        client.get_object("photos", "key")


def test_time_out_while_name_resolution_blocks(monkeypatch):
    has_ended, lookups = threading.Event(), []

    def block_lookup(*arguments, **_options):
        lookups.append(arguments)
        assert has_ended.wait(10), "the request waits for the resolver"
        raise socket.gaierror("no answer")

    monkeypatch.setattr(socket, "getaddrinfo", block_lookup)
    pool = create_pool("node.invalid:1")
    for _ in range(3):
        with pytest.raises(ConnectError, match="timed out"):
            pool.post_request("/", b"", 0.05)
    assert len(lookups) <= 1
    has_ended.set()
    with pytest.raises(ConnectError, match="no answer"):
        pool.post_request("/", b"", TIMEOUT_S)


def test_share_one_timeout_among_the_lookup_the_dial_and_the_handshake(monkeypatch):
    now_s = [0.0]

    def advance_time(*_arguments):
        now_s[0] += 10

    class SilentSocket(socket.socket):
        def do_handshake(self):
            now_s[0] += self.gettimeout()
            raise TimeoutError("the handshake timed out")

    class SilentContext:
        def wrap_socket(self, connection, **_options):
            return SilentSocket(fileno=connection.detach())

    def find_addresses(host, *_arguments, **_options):
        if host == "node.invalid":
            advance_time()
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", 1))]

    monkeypatch.setattr(socket, "getaddrinfo", find_addresses)
    monkeypatch.setattr(socket.socket, "connect", advance_time)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    with pytest.raises(ConnectError, match="handshake"):
        create_pool("node.invalid:1", SilentContext()).post_request("/", b"", TIMEOUT_S)
    assert now_s[0] == pytest.approx(TIMEOUT_S)
