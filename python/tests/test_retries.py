"""Retries against a mock node with scripted responses."""

import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import zonemeta

WRITTEN = {"version": 1, "request_id": "id"}
LOST = None


def build_error(code):
    return {"error": {"code": code, "message": "scripted"}}


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        if (response := self.server.responses.pop(0)) is not LOST:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(response).encode())


@pytest.fixture
def node():
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.bodies = []
        server.client = zonemeta.Client([f"127.0.0.1:{server.server_port}"], timeout_s=100, attempt_timeout_s=50)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def test_repeat_a_write_with_the_same_request_id(node):
    node.responses = [LOST, build_error("retry_later"), build_error("outcome_unknown"), WRITTEN]
    assert node.client.delete_object("photos", "key").version == 1
    assert len(node.bodies) == 4 and len({body["request_id"] for body in node.bodies}) == 1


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
    assert [type(result) for result in results] == [zonemeta.Written, zonemeta.Written, zonemeta.PreconditionFailed]
    assert node.bodies[1]["requests"] == [node.bodies[0]["requests"][1]]


def test_report_a_refused_connection_as_not_executed():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        client = zonemeta.Client([f"127.0.0.1:{closed.getsockname()[1]}"], timeout_s=0.2)
        with pytest.raises(zonemeta.RetryLater, match="cannot connect"):
            client.delete_object("photos", "key")
