"""`AsyncClient` against a mock node with scripted responses."""

import asyncio
import contextlib
import socket
import time

import grpc
import pytest

import zonemeta
from conftest import TIMEOUT_S
from zonemeta.permit_queue import PermitQueue
from zonemeta.stream_codec import METHOD_PATH, REFLECTION_PATH, SCHEMA_REQUESTS, StreamCodec


@pytest.fixture(scope="module")
def schema(cluster):
    with grpc.insecure_channel(cluster.http_addresses[0]) as channel:
        return list(channel.stream_stream(REFLECTION_PATH)(iter(SCHEMA_REQUESTS), timeout=TIMEOUT_S))


class MockNode(grpc.GenericRpcHandler):
    """Each step of `script` is an error code, `written`, `mismatch`, `silence` or `end`. The last one repeats."""

    def __init__(self, schema, script):
        self.schema, self.codec, self.script = schema, StreamCodec(schema), script
        self.requests, self.arrival_times, self.has_request = [], [], asyncio.Event()

    def service(self, details):
        return grpc.stream_stream_rpc_method_handler(
            self.serve_calls if details.method == METHOD_PATH else self.serve_schema
        )

    async def serve_schema(self, requests, context):
        for index, _ in enumerate([request async for request in requests]):
            yield self.schema[index]

    async def serve_calls(self, requests, context):
        await context.send_initial_metadata(())
        async for data in requests:
            request, step = self.codec._request_type.FromString(data), self.script[: len(self.requests) + 1][-1]
            self.requests.append(request.delete_object)
            self.arrival_times.append(time.monotonic())
            self.has_request.set()
            results = {
                "written": {"delete_object": {"version": 1, "request_id": request.delete_object.request_id}},
                "mismatch": {"put_object": {"version": 2}},
            }
            if step == "end":
                await context.abort(grpc.StatusCode.UNAVAILABLE, "", (("zonemeta-error-code", "retry_later"),))
            if step != "silence":
                result = results.get(step, {"error": {"code": step, "retry_after_ms": 50}})
                yield self.codec._response_type(call_id=request.call_id, **result).SerializeToString()


@contextlib.asynccontextmanager
async def run_node(schema, script, **options):
    node = MockNode(schema, script)
    server = grpc.aio.server(handlers=[node])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    await server.start()
    try:
        async with zonemeta.AsyncClient([address], **{"timeout_s": TIMEOUT_S, **options}) as client:
            yield node, client
    finally:
        await server.stop(None)


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        (["end", "retry_later", "mismatch", "outcome_unknown", "written"], None),
        (["silence", "written"], None),
        (["retry_later", "no_such_bucket"], "no_such_bucket"),
        (["end", "no_such_bucket"], "outcome_unknown"),
        (["outcome_unknown", "retry_later", "request_expired"], "outcome_unknown"),
        (["end", "precondition_failed"], "precondition_failed"),
    ],
)
def test_report_only_what_all_attempts_prove(schema, script, expected):
    async def run_call():
        async with run_node(schema, script, attempt_timeout_s=0.3 if "silence" in script else 50) as (node, client):
            [result] = await asyncio.gather(client.delete_object("photos", "key"), return_exceptions=True)
        assert getattr(result, "code", None) == expected
        [request_id] = {request.request_id for request in node.requests}
        assert len(node.requests) >= len(script)
        assert expected not in (None, "outcome_unknown") or result.request_id == request_id

    asyncio.run(run_call())


def test_report_no_effect_if_no_endpoint_has_answered():
    async def run_call(address):
        async with zonemeta.AsyncClient([address], timeout_s=0.3) as client:
            with pytest.raises(zonemeta.RetryLater):
                await client.delete_object("photos", "key")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        asyncio.run(run_call(address))
    asyncio.run(run_call(address))


def test_send_no_further_call_during_a_backoff(schema):
    async def run_calls():
        async with run_node(schema, ["retry_later"] * 3 + ["written"], max_call_count=1) as (node, client):
            await asyncio.gather(*(client.delete_object("photos", key) for key in "abc"))
        assert [request.key for request in node.requests] == list("aaaabc")
        assert node.arrival_times[3] - node.arrival_times[0] >= 0.05 + 0.05 + 0.08

    asyncio.run(run_calls())


def test_reject_a_waiting_call_and_reuse_the_permit_of_a_cancelled_one(schema):
    async def run_calls():
        async with run_node(schema, ["silence", "written"], max_call_count=1, attempt_timeout_s=50) as (node, client):
            first_call = asyncio.create_task(client.delete_object("photos", "a"))
            await node.has_request.wait()
            client._timeout_s = 0.1
            with pytest.raises(zonemeta.RetryLater, match="max_call_count"):
                await client.delete_object("photos", "b")
            client._timeout_s = TIMEOUT_S
            first_call.cancel()
            assert (await client.delete_object("photos", "c")).version == 1
        assert [request.key for request in node.requests] == ["a", "c"]

    asyncio.run(run_calls())


def test_report_an_unknown_outcome_for_a_write_in_progress_at_the_close(schema):
    async def run_call():
        async with run_node(schema, ["silence"], attempt_timeout_s=50) as (node, client):
            call = asyncio.create_task(client.delete_object("photos", "a"))
            await node.has_request.wait()
        with pytest.raises(zonemeta.OutcomeUnknown):
            await call

    asyncio.run(run_call())


@pytest.mark.parametrize("is_granted", [False, True])
def test_keep_the_permit_count_when_a_waiter_is_cancelled(is_granted):
    async def cancel_waiter():
        permits = PermitQueue(1)
        assert await permits.acquire_permit(0)
        waiter = asyncio.create_task(permits.acquire_permit(TIMEOUT_S))
        await asyncio.sleep(0)
        steps = [permits.release_permit, waiter.cancel]
        for step in steps if is_granted else reversed(steps):
            step()
        await asyncio.wait([waiter])
        assert [await permits.acquire_permit(0) for _ in range(2)] == [True, False]

    asyncio.run(cancel_waiter())
