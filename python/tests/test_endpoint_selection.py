"""The choice of a peer after a failure, against mock nodes and a mock clock."""

import json
import random
import socket
import threading
import time

import pytest

import zonemeta
from zonemeta.connection_pool import ConnectError, ConnectionPool, Response
from zonemeta.endpoint_selector import HEALTH_CHECK_COUNT, SCAN_GROUP_COUNT


def get_host(pool):
    return chr(pool.peer.address[1])


class MockNodes:
    """Has one node per letter, whose code is its port. A node without an entry in `states` rejects every second request."""

    def __init__(self, hosts, monkeypatch, has_one_name):
        self.hosts, self.lookup_count = hosts, 0
        self.now_s, self.states, self.attempts, self.is_rejecting = 0.0, {}, [], False
        self.checks, self.run_concurrent_calls = [], lambda: None
        monkeypatch.setattr(random, "shuffle", lambda endpoints: None)
        monkeypatch.setattr(socket, "getaddrinfo", self.look_up_host)
        monkeypatch.setattr(time, "monotonic", lambda: self.now_s)
        monkeypatch.setattr(time, "sleep", self.advance_time)
        monkeypatch.setattr(ConnectionPool, "post_request", lambda *arguments: self.answer_request(*arguments))
        monkeypatch.setattr(ConnectionPool, "check_health", lambda pool, _: self.check_health(pool))
        monkeypatch.setattr(threading.Thread, "start", threading.Thread.run)
        endpoints = ["nodes.invalid:1"] if has_one_name else [f"node.invalid:{ord(host)}" for host in hosts]
        self.client = zonemeta.Client(endpoints)

    def look_up_host(self, name, port, **_options):
        self.lookup_count += 1
        ports = map(ord, self.hosts) if name == "nodes.invalid" else [port]
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in ports]

    def advance_time(self, duration_s):
        self.now_s += duration_s

    def check_health(self, pool):
        self.checks.append(get_host(pool))
        return self.states.get(get_host(pool)) in (None, "idle")

    def answer_request(self, pool, _path, body, timeout_s, _connect_timeout_s, _check_attempt):
        request, state = json.loads(body), self.states.get(get_host(pool))
        self.attempts.append(get_host(pool))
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


@pytest.fixture(params=[False, True], ids=["one_endpoint_each", "one_name"])
def create_nodes(request, monkeypatch):
    return lambda hosts: MockNodes(hosts, monkeypatch, has_one_name=request.param)


@pytest.mark.parametrize("state", ["hung", "cut_off"])
def test_avoid_a_lost_zone_while_the_other_nodes_reject_requests(create_nodes, state):
    nodes = create_nodes("abcdef")
    nodes.states = {"b": state, "e": state}
    attempts = nodes.delete_objects(25)
    assert (attempts.count("b"), attempts.count("e")) == (1, 1)
    attempts = nodes.delete_objects(60)
    assert (attempts.count("b"), attempts.count("e")) == (1, 1)
    nodes.states = {}
    nodes.delete_objects(31)
    assert set(nodes.delete_objects(1)) == set("abcdef")


@pytest.mark.parametrize("state", ["hung", "cut_off", "stopped"])
def test_return_to_an_unresponsive_node_when_the_others_fail(create_nodes, state):
    nodes = create_nodes("abc")
    nodes.states = {"a": "hung", "b": "idle"}
    assert nodes.delete_objects(0.001) == "ab"
    nodes.states = {"a": "idle", "b": state, "c": state}
    assert nodes.delete_objects(0.001) == "bca"


def test_keep_the_endpoint_after_a_late_failure_of_an_earlier_one(create_nodes):
    nodes = create_nodes("abc")
    nodes.states = {"a": "hung", "b": "hung", "c": "idle"}
    nodes.run_concurrent_calls = lambda: nodes.client.delete_object("photos", "key")
    assert nodes.delete_objects(0.001) == "aabcc"


@pytest.mark.parametrize("state", ["hung", "cut_off"])
@pytest.mark.parametrize(("lost_hosts", "expected"), [("abcde", "abf"), ("abcdefghijklmn", "abko")])
def test_pass_five_consecutive_hung_endpoints_in_one_call(create_nodes, state, lost_hosts, expected):
    nodes = create_nodes("abcdefghijklmno")
    nodes.states = dict.fromkeys("abcdefghijklmno", "idle") | dict.fromkeys(lost_hosts, state)
    assert nodes.delete_objects(0.001) == expected


@pytest.mark.parametrize("state", ["hung", "cut_off"])
def test_pass_a_zone_of_200_consecutive_hung_endpoints_in_one_call(create_nodes, state):
    hosts = "".join(chr(0x4E00 + index) for index in range(600))
    nodes = create_nodes(hosts)
    nodes.states = dict.fromkeys(hosts, "idle") | dict.fromkeys(hosts[:200], state)
    assert [hosts.index(host) for host in nodes.delete_objects(0.001)] == [0, 1, 10, 200]
    assert max(hosts.index(host) for host in nodes.checks) <= 200 + HEALTH_CHECK_COUNT


def test_scan_endpoints_once_per_probe_interval_while_all_hang(create_nodes):
    hosts = "".join(chr(0x4E00 + index) for index in range(600))
    nodes = create_nodes(hosts)
    nodes.states = dict.fromkeys(hosts, "hung")
    for _ in range(2):
        with pytest.raises(zonemeta.OutcomeUnknown):
            nodes.client.delete_object("photos", "key")
    assert len(nodes.checks) == (len(nodes.attempts) - 1 + SCAN_GROUP_COUNT) * HEALTH_CHECK_COUNT


@pytest.mark.parametrize("state", ["hung", "cut_off"])
def test_return_to_the_first_node_only_when_the_second_fails(create_nodes, state):
    nodes = create_nodes("ab")
    for failing_host, expected in [("", "a"), ("a", "ab"), ("a", "b"), ("b", "ba")]:
        nodes.states = dict.fromkeys("ab", "idle") | dict.fromkeys(failing_host, state)
        assert nodes.delete_objects(0.0005) == expected


def test_pass_six_hung_nodes_of_18_in_two_attempts(create_nodes):
    nodes = create_nodes("abcdefghijklmnopqr")
    nodes.states = dict.fromkeys(nodes.hosts, "idle") | dict.fromkeys("abcdef", "hung")
    assert nodes.delete_objects(0.001) == "abg"


def test_leave_a_cut_off_node_while_another_serves(create_nodes):
    nodes = create_nodes("ab")
    nodes.states = {"a": "cut_off", "b": "idle"}
    nodes.run_concurrent_calls = lambda: nodes.client.delete_object("photos", "key")
    assert nodes.delete_objects(0.001) == "aabb"
    del nodes.states["b"]
    assert set(nodes.delete_objects(20)) == {"b"}


def test_alternate_between_nodes_that_serve_only_some_requests(create_nodes):
    nodes = create_nodes("abc")
    nodes.states = {"a": "hung", "b": "idle"}
    assert nodes.delete_objects(0.001) == "ab"
    for failing_host, other_host in ["bc", "cb", "bc"]:

        def serve_concurrent_call(host=failing_host):
            nodes.states[host] = "idle"
            nodes.client.delete_object("photos", "key")

        nodes.states |= {failing_host: "cut_off", other_host: "idle"}
        nodes.run_concurrent_calls = serve_concurrent_call
        assert nodes.delete_objects(0.001) == 2 * failing_host + other_host


def test_leave_a_rejecting_node_but_not_for_an_unresponsive_one(create_nodes):
    nodes = create_nodes("abc")
    nodes.states = {"a": "rejecting", "b": "hung", "c": "idle"}
    assert nodes.delete_objects(0.001) == "abc"
    del nodes.states["c"]
    assert set(nodes.delete_objects(20)) == {"a", "c"}


@pytest.mark.parametrize("state", ["hung", "cut_off", "stopped", "rejecting"])
def test_resolve_a_name_again_after_a_failure(monkeypatch, state):
    nodes = MockNodes("a", monkeypatch, has_one_name=True)
    nodes.states = dict.fromkeys("ab", "idle")
    nodes.delete_objects(1)
    nodes.hosts, nodes.states["a"] = "b", state
    assert nodes.delete_objects(0.001) == "ab"


def test_resolve_a_serving_name_again_after_30_s(monkeypatch):
    nodes = MockNodes("a", monkeypatch, has_one_name=True)
    nodes.states = dict.fromkeys("abc", "idle")
    nodes.delete_objects(1)
    for hosts, expected_host, expected_count in [("cba", "a", 2), ("cb", "c", 3)]:
        nodes.hosts = hosts
        nodes.advance_time(30)
        assert (set(nodes.delete_objects(1)[1:]), nodes.lookup_count) == ({expected_host}, expected_count)


def test_keep_avoiding_an_unresponsive_address_after_a_lookup(monkeypatch):
    nodes = MockNodes("ab", monkeypatch, has_one_name=True)
    nodes.states = {"a": "hung", "b": "idle"}
    assert nodes.delete_objects(0.001) == "ab"
    nodes.hosts, nodes.states = "acb", {"a": "hung"}
    assert set(nodes.delete_objects(20)) == {"b", "c"}
    assert nodes.lookup_count <= 2 + 4 * nodes.now_s
