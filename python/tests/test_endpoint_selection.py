"""The choice of an endpoint after a failure, against mock nodes and a mock clock."""

import json
import random
import threading
import time

import pytest

import zonemeta
from zonemeta.connection_pool import ConnectError, ConnectionPool, Response
from zonemeta.endpoint_selector import HEALTH_CHECK_COUNT, SCAN_GROUP_COUNT
from zonemeta.resolver import Resolver


class MockNodes:
    """Has one node for each letter. A node without an entry in `states` rejects every second request."""

    def __init__(self, hosts, monkeypatch):
        self.now_s, self.states, self.attempts, self.is_rejecting = 0.0, {}, [], False
        self.checks, self.run_concurrent_calls = [], lambda: None
        monkeypatch.setattr(random, "shuffle", lambda endpoints: None)
        monkeypatch.setattr(Resolver, "prefetch_addresses", lambda resolver: None)
        monkeypatch.setattr(time, "monotonic", lambda: self.now_s)
        monkeypatch.setattr(time, "sleep", self.advance_time)
        monkeypatch.setattr(ConnectionPool, "post_request", lambda *arguments: self.answer_request(*arguments))
        monkeypatch.setattr(ConnectionPool, "check_health", lambda pool, _: self.check_health(pool))
        monkeypatch.setattr(threading.Thread, "start", threading.Thread.run)
        self.client = zonemeta.Client([f"{host}:1" for host in hosts])

    def advance_time(self, duration_s):
        self.now_s += duration_s

    def check_health(self, pool):
        self.checks.append(pool.endpoint[0])
        return self.states.get(pool.endpoint[0]) in (None, "idle")

    def answer_request(self, pool, _path, body, timeout_s, _connect_timeout_s):
        request, state = json.loads(body), self.states.get(pool.endpoint[0])
        self.attempts.append(pool.endpoint[0])
        self.advance_time(0.001)
        run_calls, self.run_concurrent_calls = self.run_concurrent_calls, lambda: None
        run_calls()
        if state == "stopped":
            raise ConnectError("refused")
        if state == "hung":
            self.advance_time(timeout_s)
            raise TimeoutError
        if state == "cut_off":
            self.advance_time(request["timeout_ms"] / 1000)
        elif state is None:
            self.is_rejecting = not self.is_rejecting
        is_served = state == "idle" or (state is None and not self.is_rejecting)
        written = {"version": 1, "request_id": request["request_id"]}
        response = Response()
        response.status = 200 if is_served else 503
        response.body += json.dumps(
            written if is_served else {"error": {"code": "retry_later", "message": ""}}
        ).encode()
        return response

    def delete_objects(self, duration_s):
        """Returns the hosts of all attempts. Every call must succeed."""
        self.attempts, end_s = [], self.now_s + duration_s
        while self.now_s < end_s:
            self.client.delete_object("photos", "key")
        return "".join(self.attempts)


@pytest.mark.parametrize("state", ["hung", "cut_off"])
def test_avoid_a_lost_zone_while_the_other_nodes_reject_requests(monkeypatch, state):
    nodes = MockNodes("abcdef", monkeypatch)
    nodes.states = {"b": state, "e": state}
    attempts = nodes.delete_objects(25)
    assert (attempts.count("b"), attempts.count("e")) == (1, 1)
    attempts = nodes.delete_objects(60)
    assert (attempts.count("b"), attempts.count("e")) == (1, 1)
    nodes.states = {}
    nodes.delete_objects(31)
    assert set(nodes.delete_objects(1)) == set("abcdef")


@pytest.mark.parametrize("state", ["hung", "cut_off", "stopped"])
def test_return_to_an_unresponsive_node_when_the_others_fail(monkeypatch, state):
    nodes = MockNodes("abc", monkeypatch)
    nodes.states = {"a": "hung", "b": "idle"}
    assert nodes.delete_objects(0.001) == "ab"
    nodes.states = {"a": "idle", "b": state, "c": state}
    assert nodes.delete_objects(0.001) == "bca"


def test_keep_the_endpoint_after_a_late_failure_of_an_earlier_one(monkeypatch):
    nodes = MockNodes("abc", monkeypatch)
    nodes.states = {"a": "hung", "b": "hung", "c": "idle"}
    nodes.run_concurrent_calls = lambda: nodes.client.delete_object("photos", "key")
    assert nodes.delete_objects(0.001) == "aabcc"


@pytest.mark.parametrize("state", ["hung", "cut_off"])
@pytest.mark.parametrize(("lost_hosts", "expected"), [("abcde", "abf"), ("abcdefghijklmn", "abko")])
def test_pass_five_consecutive_hung_endpoints_in_one_call(monkeypatch, state, lost_hosts, expected):
    nodes = MockNodes("abcdefghijklmno", monkeypatch)
    nodes.states = dict.fromkeys("abcdefghijklmno", "idle") | dict.fromkeys(lost_hosts, state)
    assert nodes.delete_objects(0.001) == expected


@pytest.mark.parametrize("state", ["hung", "cut_off"])
def test_pass_a_zone_of_200_consecutive_hung_endpoints_in_one_call(monkeypatch, state):
    hosts = "".join(chr(0x4E00 + index) for index in range(600))
    nodes = MockNodes(hosts, monkeypatch)
    nodes.states = dict.fromkeys(hosts, "idle") | dict.fromkeys(hosts[:200], state)
    assert [hosts.index(host) for host in nodes.delete_objects(0.001)] == [0, 1, 10, 200]
    assert max(hosts.index(host) for host in nodes.checks) <= 200 + HEALTH_CHECK_COUNT


def test_scan_endpoints_once_per_probe_interval_while_all_hang(monkeypatch):
    hosts = "".join(chr(0x4E00 + index) for index in range(600))
    nodes = MockNodes(hosts, monkeypatch)
    nodes.states = dict.fromkeys(hosts, "hung")
    for _ in range(2):
        with pytest.raises(zonemeta.OutcomeUnknown):
            nodes.client.delete_object("photos", "key")
    assert len(nodes.checks) == (len(nodes.attempts) - 1 + SCAN_GROUP_COUNT) * HEALTH_CHECK_COUNT
