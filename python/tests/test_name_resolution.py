"""The peers of a name, while the resolver is slow, fails or changes its answer."""

import contextlib
import queue
import socket
import threading
import time

import pytest

import zonemeta
from zonemeta.resolver import Resolver

TIMEOUT_S = 60


def build_entries(*ips):
    return [(socket.AF_INET6 if ":" in ip else socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, 1)) for ip in ips]


def list_ips(resolver):
    return [peer.address[0] for peer in resolver.peers]


def test_keep_the_result_of_a_lookup_that_outlasts_its_caller(monkeypatch):
    results, threads, now_s = queue.Queue(), queue.Queue(), [0.0]

    def look_up_host(*_arguments, **_options):
        threads.put(threading.current_thread())
        if isinstance(result := results.get(timeout=TIMEOUT_S), OSError):
            raise result
        return result

    def finish_lookup(result):
        results.put(result)
        threads.get(timeout=TIMEOUT_S).join()
        now_s[0] += 5

    monkeypatch.setattr(socket, "getaddrinfo", look_up_host)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    resolver = Resolver("node.invalid:1", has_tls=False)
    [peer] = resolver.peers
    with pytest.raises(OSError, match="timed out"):
        peer.resolve_address(0.01)
    finish_lookup(build_entries("127.0.0.1"))
    for result in [socket.gaierror("no answer"), [], build_entries("127.0.0.2", "127.0.0.1")]:
        assert peer.resolve_address(0.01) == ("127.0.0.1", 1)
        assert resolver.peers == [peer]
        finish_lookup(result)
    assert list_ips(resolver) == ["127.0.0.1", "127.0.0.2"]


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


def test_dial_no_former_address(monkeypatch):
    now_s, ips = [0.0], ["127.0.0.1"]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: build_entries(*ips))
    monkeypatch.setattr(threading.Thread, "start", threading.Thread.run)
    monkeypatch.setattr(time, "monotonic", lambda: now_s[0])
    resolver = Resolver("node.invalid:1", has_tls=False)
    [peer] = resolver.peers
    assert peer.resolve_address(TIMEOUT_S) == ("127.0.0.1", 1)
    now_s[0], ips[0] = 2, "127.0.0.2"
    with pytest.raises(OSError, match="no longer has"):
        peer.resolve_address(TIMEOUT_S)
    # A name server that gives another answer each time must not prevent every dial.
    ips[0] = "127.0.0.3"
    assert resolver.peers[0].resolve_address(TIMEOUT_S) == ("127.0.0.2", 1)


def test_shuffle_addresses_within_each_ip_version(monkeypatch):
    entries = build_entries("fd00::1", "127.0.0.1", "fd00::2", "127.0.0.1")
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: entries)
    resolvers = [Resolver("nodes.invalid:1", has_tls=False) for _ in range(100)]
    for resolver in resolvers:
        resolver.peers[0].resolve_address(TIMEOUT_S)
    orders = {tuple(list_ips(resolver)) for resolver in resolvers}
    assert orders == {("fd00::1", "fd00::2", "127.0.0.1"), ("fd00::2", "fd00::1", "127.0.0.1")}
