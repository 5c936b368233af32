"""All transports share one choice of endpoint, which learns from cancelled and from waiting calls. Mostly against mocks."""

import asyncio
import contextlib
import ctypes
import json
import math
import os
import random
import select
import socket
import struct
import threading
import types
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import grpc
import pytest
from test_async_retries import MockNode, schema  # noqa: F401

import zonemeta
from conftest import wait_until
from zonemeta.connection_pool import read_response
from zonemeta.errors import build_error
from zonemeta.retry import Request, repeat_requests

# Far above each expected duration, and below `WAIT_MS`.
TIMEOUT_S = 25
WAIT_MS = 60_000
SO_ATTACH_FILTER, BPF_RETURN = 26, 6
PAGE = {"changes": [], "cursor": "next", "resolved_time": "2026-01-01T00:00:00Z"}


@pytest.fixture(autouse=True)
def keep_endpoint_order(monkeypatch):
    monkeypatch.setattr(random, "shuffle", lambda endpoints: None)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.check_count += 1
        if self.server.health_status is None:
            self.wait_for_disconnect(TIMEOUT_S)
        else:
            self.send_body(self.server.health_status, {})

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.paths.append(self.path)
        if body["timeout_ms"] >= self.server.min_timeouts_ms.get(self.path, 0):
            self.send_body(
                200,
                PAGE
                if self.path == "/v1/read_changes"
                else {"results": [{"version": 1, **body.get("requests", [{}])[0]}], "partitions": []},
            )
        elif not self.wait_for_disconnect(body["timeout_ms"] / 1000):
            self.send_body(503, {"error": {"code": "retry_later", "message": "timed out"}})

    def wait_for_disconnect(self, timeout_s):
        return bool(select.select([self.connection], [], [], timeout_s)[0])

    def send_body(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_arguments):
        pass


@pytest.fixture
def start_node():
    def start_node(health_status=200, **min_timeouts_ms):
        """The node never answers a health check without `health_status`, nor an operation with a shorter timeout."""
        server = cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.health_status, server.check_count, server.paths = health_status, 0, []
        server.min_timeouts_ms = {f"/v1/{operation}": value for operation, value in min_timeouts_ms.items()}
        server.endpoint = f"127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        cleanup.callback(server.shutdown)
        return server

    with contextlib.ExitStack() as cleanup:
        yield start_node


@contextlib.asynccontextmanager
async def run_stream_nodes(schema, scripts, **options):  # noqa: F811
    async with contextlib.AsyncExitStack() as cleanup:
        endpoints = []
        for script in scripts:
            server = grpc.aio.server(handlers=[MockNode(schema, script)])
            endpoints.append(f"localhost:{server.add_insecure_port('localhost:0')}")
            await server.start()
            cleanup.push_async_callback(server.stop, None)
        yield await cleanup.enter_async_context(zonemeta.AsyncClient(endpoints, **{"timeout_s": TIMEOUT_S, **options}))


async def repeat_cancelled_call(start_call, interval_s=0.0):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(TimeoutError):
                return await asyncio.wait_for(start_call(), 0.2)
            await asyncio.sleep(interval_s)


def test_leave_a_silent_stream_although_callers_cancel(schema):  # noqa: F811
    async def run_calls():
        async with run_stream_nodes(schema, [["silence"], ["written"]], attempt_timeout_s=0.5) as client:
            await repeat_cancelled_call(lambda: client.delete_object("photos", "key"), interval_s=0.7)

    asyncio.run(run_calls())


def test_dial_while_the_default_executor_is_busy(schema):  # noqa: F811
    async def run_call():
        async with run_stream_nodes(schema, [["written"]]) as client:
            loop, has_finished = asyncio.get_running_loop(), threading.Event()
            loop.set_default_executor(ThreadPoolExecutor(1))
            loop.run_in_executor(None, has_finished.wait)
            try:
                await client.delete_object("photos", "key")
            finally:
                has_finished.set()

    asyncio.run(run_call())


def test_keep_the_stream_when_a_value_cannot_be_encoded(schema):  # noqa: F811
    class FailingIndex(float):
        def __index__(self):
            raise OverflowError

    async def run_calls():
        async with run_stream_nodes(schema, [["written"]]) as client:
            calls = [client.delete_object("photos", "key", if_version=version) for version in (FailingIndex(), 1)]
            error, deleted = await asyncio.gather(*calls, return_exceptions=True)
        assert (error.code, deleted.version) == ("invalid_argument", 1)

    asyncio.run(run_calls())


def test_free_the_threads_of_cancelled_feed_reads(start_node):
    async def run_calls():
        async with zonemeta.AsyncClient([node.endpoint], max_call_count=2, timeout_s=TIMEOUT_S) as client:
            for count in range(1, 6):
                read = asyncio.create_task(client.read_changes("partition", wait_ms=WAIT_MS))
                async with asyncio.timeout(TIMEOUT_S):
                    while len(node.paths) < count:
                        await asyncio.sleep(0.01)
                read.cancel()
            await client.batch_delete_objects([zonemeta.Delete("photos", "key")])

    node = start_node(read_changes=10 * WAIT_MS)
    asyncio.run(run_calls())


@pytest.mark.parametrize("health_status", [None, 503])
def test_move_a_waiting_read_only_to_a_healthy_endpoint(start_node, health_status):
    failed, other = start_node(health_status, read_changes=10 * WAIT_MS), start_node(503)
    with ThreadPoolExecutor() as executor, zonemeta.Client([failed.endpoint, other.endpoint]) as client:
        read = executor.submit(client.read_changes, "partition", wait_ms=WAIT_MS)
        wait_until(lambda: other.check_count >= 2 or read.done())
        assert (len(failed.paths), other.paths) == (1, [])
        other.health_status = 200
        assert read.result(TIMEOUT_S).cursor == "next"


def test_learn_from_cancelled_http_calls(start_node):
    async def run_calls(first_node, start_call):
        async with zonemeta.AsyncClient([first_node.endpoint, start_node().endpoint], attempt_timeout_s=1) as client:
            await repeat_cancelled_call(lambda: start_call(client))

    node = start_node(503, read_changes=10 * WAIT_MS)
    asyncio.run(run_calls(node, lambda client: client.read_changes("partition", wait_ms=WAIT_MS)))
    node = start_node(200, list_partitions=10 * WAIT_MS)
    asyncio.run(run_calls(node, lambda client: client.list_partitions("photos", max_count=1)))


def test_end_a_waiting_read_at_the_close(start_node):
    node = start_node(read_changes=10 * WAIT_MS)
    with ThreadPoolExecutor() as executor:
        with zonemeta.Client([node.endpoint]) as client:
            read = executor.submit(client.read_changes, "partition", wait_ms=WAIT_MS)
            wait_until(lambda: node.paths)
        assert "closed" in str(read.exception(TIMEOUT_S))


def test_finish_a_read_that_outlasts_an_attempt(start_node):
    node = start_node(list_partitions=1000)
    with zonemeta.Client([node.endpoint], timeout_s=TIMEOUT_S, attempt_timeout_s=0.3) as client:
        assert client.list_partitions("photos", max_count=1) == []


@pytest.mark.parametrize("is_async", [False, True])
def test_pass_many_hung_endpoints_on_a_stream(cluster, is_async):
    async def get_object():
        async with zonemeta.AsyncClient(endpoints, **options) as client:
            return await asyncio.gather(client.get_object("absent", "key"), return_exceptions=True)

    with contextlib.ExitStack() as cleanup:
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(50)]
        endpoints = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners] + cluster.http_addresses
        options = {"timeout_s": TIMEOUT_S, "attempt_timeout_s": 1}
        client = cleanup.enter_context(zonemeta.Client(endpoints, **options))
        [result] = asyncio.run(get_object()) if is_async else client.stream_requests([zonemeta.Get("absent", "key")])
    assert result.code == "no_such_bucket"


def test_repeat_a_request_until_shortly_before_its_timeout(monkeypatch):
    delays_s = []
    clock = types.SimpleNamespace(sleep=delays_s.append, monotonic=lambda: sum(delays_s))
    monkeypatch.setattr(zonemeta.retry, "time", clock)
    for _ in range(100):
        delays_s.clear()
        repeat_requests([Request({}, is_write=False)], lambda *_: [build_error("retry_later", "")], 10)
        assert 9.6 <= sum(delays_s) < 10


class Forwarder:
    """Forwards TCP connections. Those in `dropped_connections` stay open and silent, as after the loss of a NAT entry."""

    def __init__(self, endpoint, cleanup):
        self.connections, self.dropped_connections = [], []
        self.listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_connections, args=(endpoint.split(":"), cleanup), daemon=True).start()

    def accept_connections(self, address, cleanup):
        with contextlib.suppress(OSError):
            while True:
                pair = [*map(cleanup.enter_context, [self.listener.accept()[0], socket.create_connection(address)])]
                self.connections += pair
                for ends in (pair, pair[::-1]):
                    threading.Thread(target=self.copy_bytes, args=ends, daemon=True).start()

    def copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and source not in self.dropped_connections:
                destination.sendall(data)


@pytest.mark.parametrize("transport", ["http", "stream", "asyncio"])
def test_replace_silent_connections_to_the_only_endpoint(cluster, transport):
    def is_served():
        try:
            if transport == "stream":
                [result] = client.stream_requests([zonemeta.Get("absent", "key")])
                raise result
            call = client.get_object("absent", "key")
            runner.run(call)
        except zonemeta.Error as error:
            return error.code == "no_such_bucket"

    with contextlib.ExitStack() as cleanup:
        forwarder, runner = Forwarder(cluster.http_addresses[0], cleanup), cleanup.enter_context(asyncio.Runner())
        if transport == "asyncio":
            client = zonemeta.AsyncClient([forwarder.endpoint], timeout_s=0.8)
            cleanup.callback(lambda: runner.run(client.close()))
        else:
            client = cleanup.enter_context(zonemeta.Client([forwarder.endpoint], timeout_s=0.8, pool_size=64))
        wait_until(is_served)
        if transport == "http":
            pool = next(iter(client._failover._pools.values()))
            pool._idle_connections += [(os.getpid(), pool._open_connection(TIMEOUT_S)) for _ in range(60)]
            wait_until(lambda: len(forwarder.connections) > 2 * 60)
        forwarder.dropped_connections = forwarder.connections.copy()
        assert any(is_served() for _ in range(20))


def drop_packets(connection):
    """Makes the kernel discard all that arrives on `connection`, without an acknowledgement."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))


@pytest.mark.parametrize("is_lost_while_idle", [False, True])
def test_repeat_a_waiting_read_whose_connection_is_lost_while_checks_pass(start_node, monkeypatch, is_lost_while_idle):
    def answer_and_drop_connection(handler):
        monkeypatch.setattr(Handler, "do_POST", answer_request)
        if is_lost_while_idle:
            handler.rfile.read(int(handler.headers["Content-Length"]))
            handler.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 17\r\n\r\n{"partitions":[]}')
        else:
            handler.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        drop_packets(handler.connection)
        is_dropping.set()
        has_ended.wait()

    answer_request, is_dropping, has_ended = Handler.do_POST, threading.Event(), threading.Event()
    monkeypatch.setattr(Handler, "do_POST", answer_and_drop_connection)
    with ThreadPoolExecutor() as executor, zonemeta.Client([start_node().endpoint], timeout_s=TIMEOUT_S) as client:
        try:
            if is_lost_while_idle:
                client.list_partitions("photos", max_count=1)
                assert is_dropping.wait(TIMEOUT_S)
            assert executor.submit(client.read_changes, "partition", wait_ms=WAIT_MS).result(TIMEOUT_S).cursor == "next"
        finally:
            has_ended.set()


def test_disable_the_keepalive_before_a_connection_is_reused():
    def check_attempt():
        peer_connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        return TIMEOUT_S

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as connection,
        listener.accept()[0] as peer_connection,
    ):
        assert read_response(connection, math.inf, check_attempt).is_complete
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE) == 0
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 0
