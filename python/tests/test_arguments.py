"""A call sends its arguments as the caller passed them, or nothing."""

import asyncio
import time
import types

import pytest

import zonemeta
from conftest import TIMEOUT_S
from zonemeta.errors import build_error
from zonemeta.grpc_transport import GrpcTransport

BUCKET = "arguments"
LOCATION = zonemeta.Location(4, "a1")
CONTENT = {"size": 1, "checksum": "00", "locations": [LOCATION]}


@pytest.fixture(scope="module")
def client(cluster):
    with zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S) as client:
        client.create_bucket(BUCKET)
        yield client


@pytest.mark.parametrize(
    "fields",
    [
        {"locations": iter([LOCATION])},
        {"locations": ({}[name] for name in "a")},
        {"locations": None},
        {"locations": ""},
        # Its Base64 form is "aaaa", which is hexadecimal too.
        {"locations": [zonemeta.Location(4, b"i\xa6\x9a")]},
        {"locations": [zonemeta.Location(None, "a1")]},
        {"size": None},
        {"key": b"key"},
        {"metadata": {"owner": b"alice"}},
        {"metadata": {b"owner": "alice"}},
    ],
)
def test_refuse_a_value_that_would_be_sent_as_another(cluster, client, fields):
    arguments = {"bucket": BUCKET, "key": "refused", **CONTENT, **fields}

    async def put_object():
        async with zonemeta.AsyncClient(cluster.http_addresses, timeout_s=TIMEOUT_S) as async_client:
            await async_client.put_object(**arguments)

    for call in [lambda: asyncio.run(put_object()), lambda: client.put_object(**arguments)]:
        with pytest.raises(zonemeta.Error, match="^invalid_argument"):
            call()
    for execute in [client.batch_put_objects, client.stream_requests]:
        error, written = execute([zonemeta.Put(**arguments), zonemeta.Put(BUCKET, "valid", **CONTENT)])
        assert error.code == "invalid_argument" and written.version > 0


def test_refuse_bytes_in_a_read_and_in_a_rule(client):
    for call in [
        lambda: client.get_object(BUCKET, b"key"),
        lambda: list(client.paginate_objects(BUCKET, prefix=b"u1/")),
        lambda: client.update_bucket(BUCKET, lifecycle_rules=[zonemeta.LifecycleRule(b"logs/", 86400)]),
    ]:
        with pytest.raises(zonemeta.Error, match="^invalid_argument.*bytes"):
            call()


def test_copy_each_streamed_request_before_taking_the_next(client):
    def generate_puts():
        put = zonemeta.Put(BUCKET, "", 1, "00", [LOCATION])
        for volume_id in range(1, 4):
            put.key, put.locations[0] = f"reused/{volume_id}", zonemeta.Location(volume_id, "a1")
            yield put

    assert len(list(client.stream_requests(generate_puts()))) == 3
    for volume_id in range(1, 4):
        assert client.get_object(BUCKET, f"reused/{volume_id}").locations == [zonemeta.Location(volume_id, "a1")]


def test_return_a_result_for_each_streamed_request_at_the_close(cluster, monkeypatch):
    client = zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S)
    monkeypatch.setattr(GrpcTransport, "_run_stream", lambda *_: build_error("outcome_unknown", "scripted"))
    clock = types.SimpleNamespace(sleep=lambda _: client.close(), monotonic=time.monotonic)
    monkeypatch.setattr(zonemeta.retry, "time", clock)
    [error] = client.stream_requests([zonemeta.Delete(BUCKET, "key", request_id="id")])
    assert (error.code, error.request_id) == ("outcome_unknown", "id")
