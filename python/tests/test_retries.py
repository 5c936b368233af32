"""Retries against a mock node with scripted responses."""

import contextlib
import json
import random
import socket
import threading
import time
import types
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import zonemeta
from zonemeta.types import Deleted

WRITTEN = {"version": 1}
LOST = None


def build_error(code):
    return {"error": {"code": code, "message": "scripted"}}


def fill_request_ids(request, body):
    if isinstance(body, dict) and body.get("results"):
        return {"results": [*map(fill_request_ids, request["requests"], body["results"])]}
    return {**body, "request_id": request["request_id"]} if body is WRITTEN else body


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        if (response := self.server.responses.pop(0)) is not LOST:
            status, headers, body = response if isinstance(response, tuple) else (200, {}, response)
            self.send_response(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(json.dumps(fill_request_ids(self.server.bodies[-1], body)).encode())


@contextlib.contextmanager
def run_node():
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.bodies = []
        server.client = zonemeta.Client([f"127.0.0.1:{server.server_port}"], timeout_s=100, attempt_timeout_s=50)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def node():
    with run_node() as server:
        yield server


def test_repeat_a_write_with_the_same_request_id(node):
    node.responses = [LOST, build_error("retry_later"), build_error("outcome_unknown"), WRITTEN]
    assert node.client.delete_object("photos", "key").version == 1
    assert len(node.bodies) == 4 and len({body["request_id"] for body in node.bodies}) == 1


def test_keep_results_if_the_backoff_ends_after_the_deadline(node, monkeypatch):
    # The process is suspended for 1,000 s in each backoff.
    delays_s = []
    clock = types.SimpleNamespace(sleep=delays_s.append, monotonic=lambda: time.monotonic() + 1000 * len(delays_s))
    monkeypatch.setattr(zonemeta.retry, "time", clock)
    node.responses = [{"results": [WRITTEN, build_error("outcome_unknown")]}]
    written, error = node.client.batch_delete_objects([zonemeta.Delete("photos", key) for key in "ab"])
    assert written.version == 1
    assert (error.code, error.request_id) == ("outcome_unknown", node.bodies[0]["requests"][1]["request_id"])


def test_send_no_timeout_above_the_limit_of_a_node(node):
    node.responses = [{}]
    zonemeta.Client([f"127.0.0.1:{node.server_port}"], timeout_s=900).create_bucket("photos")
    assert node.bodies[0]["timeout_ms"] == 600_000


@pytest.mark.parametrize(
    ("responses", "expected"),
    [
        ([build_error("no_such_bucket")], "no_such_bucket"),
        ([LOST, build_error("precondition_failed")], "precondition_failed"),
        ([LOST, build_error("insufficient_storage")], "outcome_unknown"),
        ([LOST, build_error("request_expired")], "outcome_unknown"),
    ],
)
def test_claim_no_effect_only_when_every_attempt_is_decided(node, responses, expected):
    node.responses = responses
    with pytest.raises(zonemeta.Error) as caught:
        node.client.delete_object("photos", "key", request_id="id")
    assert (caught.value.code, caught.value.request_id) == (expected, "id" if expected == "outcome_unknown" else None)


def test_repeat_no_bucket_deletion_that_may_have_run(node):
    node.responses = [build_error("retry_later"), LOST, {}]
    with pytest.raises(zonemeta.OutcomeUnknown):
        node.client.delete_bucket("photos")
    assert len(node.bodies) == 2


def test_repeat_only_the_unfinished_requests_of_a_batch(node):
    results = [WRITTEN, build_error("outcome_unknown"), build_error("precondition_failed")]
    node.responses = [{"results": results}, {"results": [WRITTEN]}]
    results = node.client.batch_delete_objects(zonemeta.Delete("photos", key) for key in "abc")
    assert [type(result) for result in results] == [Deleted, Deleted, zonemeta.PreconditionFailed]
    assert node.bodies[1]["requests"] == [node.bodies[0]["requests"][1]]


def test_report_a_refused_connection_as_not_executed():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        client = zonemeta.Client([f"127.0.0.1:{closed.getsockname()[1]}"], timeout_s=0.2)
        with pytest.raises(zonemeta.RetryLater, match="cannot connect"):
            client.delete_object("photos", "key")


@pytest.mark.parametrize(
    "response",
    [
        (504, {}, {"message": "Endpoint request timed out"}),
        (504, {}, build_error("GatewayTimeout")),
        (504, {}, build_error(504)),
        (502, {}, {"error": "upstream closed"}),
        (502, {}, ["upstream closed"]),
        (404, {"Zonemeta-Call-Id": "other"}, build_error("no_such_bucket")),
    ],
)
def test_take_a_foreign_response_for_a_lost_one(node, response):
    node.responses = [response]
    with pytest.raises(zonemeta.OutcomeUnknown):
        node.client.delete_bucket("photos")


def test_repeat_a_request_that_gets_the_result_of_another(node):
    node.responses = [{"version": 7, "request_id": "other"}, WRITTEN]
    assert node.client.delete_object("photos", "key").version == 1
    node.responses = [{"key": "other"}, build_error("no_such_key")]
    with pytest.raises(zonemeta.NoSuchKey):
        node.client.get_object("photos", "key")
    node.responses = [{"results": []}, {"results": [WRITTEN]}]
    assert node.client.batch_delete_objects([zonemeta.Delete("photos", "key")])[0].version == 1


def test_report_an_unanswered_acknowledgement_as_unknown(node):
    node.responses = [LOST, build_error("permission_denied")]
    with pytest.raises(zonemeta.OutcomeUnknown):
        node.client.acknowledge_garbage("photos", [])
    assert len(node.bodies) == 2


def test_move_a_batch_to_the_next_endpoint(node, monkeypatch):
    monkeypatch.setattr(random, "shuffle", lambda endpoints: None)
    with run_node() as next_node:
        node.responses = [{"results": [build_error(code)]} for code in ["retry_later", "permission_denied"]]
        next_node.responses = [{"results": [WRITTEN]}]
        endpoints = [f"127.0.0.1:{server.server_port}" for server in [node, next_node]]
        client = zonemeta.Client(endpoints, timeout_s=100, attempt_timeout_s=50)
        assert isinstance(client.batch_delete_objects([zonemeta.Delete("photos", "key")])[0], zonemeta.Written)


def test_limit_the_connection_attempt_of_a_bucket_change(node, monkeypatch):
    timeouts_s, create_connection = [], socket.create_connection

    def time_out_once(address, timeout_s):
        timeouts_s.append(timeout_s)
        if len(timeouts_s) == 1:
            raise TimeoutError
        return create_connection(address, timeout_s)

    monkeypatch.setattr(socket, "create_connection", time_out_once)
    monkeypatch.setattr(zonemeta.connection_pool, "time", types.SimpleNamespace(monotonic=lambda: 0))
    node.responses = [{}]
    node.client.create_bucket("photos")
    assert timeouts_s[0] == 50


@pytest.mark.parametrize("timeout_s", [0.1, 10])
def test_wait_for_silent_nodes_no_longer_than_the_timeout(monkeypatch, timeout_s):
    delays_s = []

    def time_out(_pool, _path, _body, response_timeout_s, _connect_timeout_s, _check_attempt):
        delays_s.append(response_timeout_s)
        raise TimeoutError

    clock = types.SimpleNamespace(sleep=delays_s.append, monotonic=lambda: sum(delays_s))
    monkeypatch.setattr(zonemeta.retry, "time", clock)
    monkeypatch.setattr(zonemeta.connection_pool.ConnectionPool, "post_request", time_out)
    client = zonemeta.Client(["node.invalid:1"], timeout_s=timeout_s)
    for call in [lambda: client.delete_object("photos", "key"), lambda: client.delete_bucket("photos")]:
        delays_s.clear()
        with pytest.raises(zonemeta.OutcomeUnknown):
            call()
        assert sum(delays_s) <= timeout_s + 1e-9


def test_report_an_unknown_outcome_for_a_write_in_its_backoff_at_the_close(node, monkeypatch):
    clock = types.SimpleNamespace(sleep=lambda _: node.client.close(), monotonic=time.monotonic)
    monkeypatch.setattr(zonemeta.retry, "time", clock)
    node.responses = [{"results": [WRITTEN, build_error("outcome_unknown")]}]
    written, error = node.client.batch_delete_objects([zonemeta.Delete("photos", key) for key in "ab"])
    assert written.version == 1
    assert (error.code, error.request_id) == ("outcome_unknown", node.bodies[0]["requests"][1]["request_id"])


def test_repeat_the_arguments_as_they_were_at_the_call(node, monkeypatch):
    locations, metadata = [zonemeta.Location(4, "a1")], {"owner": "alice"}
    clock = types.SimpleNamespace(sleep=lambda _: (locations.clear(), metadata.clear()), monotonic=time.monotonic)
    monkeypatch.setattr(zonemeta.retry, "time", clock)
    node.responses = [build_error("retry_later"), WRITTEN]
    node.client.put_object("photos", "key", size=1, checksum="00", locations=locations, metadata=metadata)
    assert all((body["metadata"], len(body["locations"])) == ({"owner": "alice"}, 1) for body in node.bodies)
