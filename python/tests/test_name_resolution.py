"""Connections while the resolver is slow or fails."""

import contextlib
import queue
import socket
import threading

import pytest

import zonemeta
from zonemeta.resolver import Resolver

ADDRESSES = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", 1))]
TIMEOUT_S = 60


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
