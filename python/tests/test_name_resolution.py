"""Connections while the resolver is slow or fails."""

import contextlib
import queue
import socket
import threading
import time

import pytest

import zonemeta
from zonemeta import connection_pool
from zonemeta.resolver import Resolver
from zonemeta.transport import Transport

ADDRESSES = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", 1))]
TIMEOUT_S = 60


@pytest.fixture(autouse=True)
def join_health_checks():
    """The checks of an earlier test would use this test's mock sockets."""
    while any(thread.name == "zonemeta-background" for thread in threading.enumerate()):
        time.sleep(0.01)


def test_keep_the_result_of_a_lookup_that_outlasts_its_caller(monkeypatch):
    results, threads = queue.Queue(), queue.Queue()

    def look_up_host(*_arguments, **_options):
        threads.put(threading.current_thread())
        if isinstance(result := results.get(timeout=TIMEOUT_S), OSError):
            raise result
        return result

    def finish_lookup(result):
        results.put(result)
        threads.get(timeout=TIMEOUT_S).join()

    monkeypatch.setattr(socket, "getaddrinfo", look_up_host)
    resolver = Resolver("node.invalid", 1)
    with pytest.raises(TimeoutError):
        resolver.resolve_host(0.01)
    finish_lookup(ADDRESSES)
    for result in [socket.gaierror("no answer"), 2 * ADDRESSES]:
        assert resolver.resolve_host(0.01) == ADDRESSES
        finish_lookup(result)
    assert resolver.resolve_host(0.01) == 2 * ADDRESSES
    finish_lookup(ADDRESSES)


def test_resolve_every_endpoint_at_the_first_call(monkeypatch):
    hosts = queue.Queue()

    def look_up_host(host, *_arguments, **_options):
        hosts.put(host)
        raise socket.gaierror("no answer")

    monkeypatch.setattr(socket, "getaddrinfo", look_up_host)
    client = zonemeta.Client([f"{name}.invalid:1" for name in "abc"], timeout_s=0.01)
    assert hosts.empty()
    with contextlib.suppress(zonemeta.RetryLater):
        client.get_object("photos", "key")
    found = set()
    while len(found) < 3:
        found.add(hosts.get(timeout=TIMEOUT_S))


@pytest.mark.parametrize("state", ["hung", "cut_off"])
def test_leave_the_first_address_of_a_host_when_it_fails(monkeypatch, state):
    now_s, failing_ports, ports = [0.0], set(), []

    class MockSocket(contextlib.nullcontext):
        def __init__(self, address, _timeout_s):
            super().__init__(self)
            self.port = address[1]
            self.setsockopt = self.settimeout = self.close = lambda *_arguments: None
            self.send = len

        def recv(self, _size_bytes):
            ports.append(self.port)
            status, body = 200, b'{"version": 1, "request_id": "id"}'
            if self.port in failing_ports:
                now_s[0] += 2
                if state == "hung":
                    raise TimeoutError
                status, body = 503, b'{"error": {"code": "retry_later", "message": ""}}'
            return b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)

    addresses = [(*ADDRESSES[0][:-1], ("127.0.0.1", port)) for port in (1, 2)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: addresses)
    monkeypatch.setattr(socket, "create_connection", MockSocket)
    monkeypatch.setattr(connection_pool, "is_readable", lambda _connection: False)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    client = zonemeta.Client(["nodes.invalid:1"])
    for failing_port, expected in [(None, [1]), (1, [1, 2]), (1, [2]), (2, [2, 1])]:
        failing_ports, ports = {failing_port}, []
        now_s[0] += 1
        client.delete_object("photos", "key", request_id="id")
        assert ports == expected


@pytest.mark.parametrize("host_format", ["127.0.{}.{}", "fd00:{}::{}"])
def test_leave_a_subnet_after_two_of_its_addresses_fail(monkeypatch, host_format):
    hosts = [host_format.format(subnet, number) for subnet in (1, 2) for number in (1, 2, 3)]
    addresses = [(*ADDRESSES[0][:-1], (host, 1)) for host in hosts]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: addresses)
    resolver = Resolver("proxies.invalid", 1)
    for index in (0, 1, 3):
        assert resolver.sort_addresses(resolver.resolve_host(TIMEOUT_S))[0] == addresses[index]
        resolver.demote_address(addresses[index][-1])


@pytest.mark.parametrize(("serving_port", "is_demoted"), [(1, False), (2, True)])
def test_leave_a_cut_off_address_while_another_address_serves(monkeypatch, serving_port, is_demoted):
    now_s, pools = [0.0], []

    def answer_request(pool, *_arguments):
        response = connection_pool.Response()
        response.status, response.address = 200, ("127.0.0.1", serving_port)
        response.body = b'{"version": 1, "request_id": "id"}'
        now_s[0] += 1
        if not pools:
            pools.append(pool)
            pool.resolver.resolve_host(TIMEOUT_S)
            # The call of another thread, during the first attempt.
            client.delete_object("photos", "key", request_id="id")
            response.status, response.address = 503, ("127.0.0.1", 1)
            response.body = b'{"error": {"code": "retry_later", "message": ""}}'
        return response

    addresses = [(*ADDRESSES[0][:-1], ("127.0.0.1", port)) for port in (1, 2)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: addresses)
    monkeypatch.setattr(Resolver, "prefetch_addresses", lambda _resolver: None)
    monkeypatch.setattr(connection_pool.ConnectionPool, "post_request", answer_request)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    client = zonemeta.Client(["nodes.invalid:1"])
    client.delete_object("photos", "key", request_id="id")
    assert pools[0].resolver.is_demoted(("127.0.0.1", 1)) == is_demoted
    assert pools[0].resolver.sort_addresses(addresses) == addresses[::-1]


def test_rotate_among_undemoted_addresses_that_serve_only_some_requests(monkeypatch):
    now_s, (first, second, lost) = [0.0], [("127.0.0.1", port) for port in (1, 2, 3)]
    addresses = [(*ADDRESSES[0][:-1], address) for address in (lost, first, second)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: addresses)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    resolver = Resolver("nodes.invalid", 1)
    resolver.resolve_host(TIMEOUT_S)
    resolver.demote_address(lost)
    for failing, expected in [(first, second), (second, first), (first, second)]:
        sent_at, now_s[0] = now_s[0], now_s[0] + 2
        # The second failure overlaps the first.
        for address in (failing, expected):
            resolver.record_service(address, sent_at + 1)
            resolver.record_unresponsive(address, sent_at)
        assert resolver.sort_addresses(addresses)[0][-1] == expected
        assert resolver.is_left(failing) and not resolver.is_left(expected)
    resolver.demote_address(second)
    assert not resolver.is_left(first)


@pytest.mark.parametrize(("age_s", "is_left"), [(5, False), (60, True)])
def test_return_to_an_address_that_was_demoted_long_ago(monkeypatch, age_s, is_left):
    now_s, (current, restarted) = [0.0], [("127.0.0.1", port) for port in (1, 2)]
    addresses = [(*ADDRESSES[0][:-1], address) for address in (current, restarted)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: addresses)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    resolver = Resolver("nodes.invalid", 1)
    resolver.resolve_host(TIMEOUT_S)
    resolver.demote_address(restarted)
    now_s[0] = age_s
    resolver.record_service(current, age_s - 1)
    resolver.record_unresponsive(current, age_s - 2)
    assert resolver.is_left(current) == is_left
    assert resolver.sort_addresses(addresses)[0][-1] == (restarted if is_left else current)


def test_leave_an_address_that_rejects_every_attempt_but_not_for_a_demoted_one(monkeypatch):
    now_s, ports = [0.0], []

    def answer_request(pool, *_arguments):
        response = connection_pool.Response()
        response.address = pool.resolver.sort_addresses(pool.resolver.resolve_host(TIMEOUT_S))[0][-1]
        if not ports:
            pool.resolver.demote_address(("127.0.0.1", 2))
        ports.append(response.address[1])
        response.status, response.body = 503, b'{"error": {"code": "retry_later", "message": ""}}'
        if len(ports) == 2:
            response.status, response.body = 200, b'{"version": 1, "request_id": "id"}'
        return response

    addresses = [(*ADDRESSES[0][:-1], ("127.0.0.1", port)) for port in (1, 2, 3)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: addresses)
    monkeypatch.setattr(connection_pool.ConnectionPool, "post_request", answer_request)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    transport = Transport(["proxies.invalid:1"], credentials=None, pool_size=1, response_margin_s=0)
    for _ in range(9):
        now_s[0] += 1
        transport.send_request("delete_object", {"request_id": "id"}, timeout_s=2, connect_timeout_s=2)
    assert ports == [1, 1, 1, 1, 1, 3, 3, 3, 1]
