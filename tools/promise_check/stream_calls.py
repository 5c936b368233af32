"""Sends calls over gRPC's `StreamCalls`, and converts their results to the form of the HTTP API."""

import asyncio
import itertools
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.descriptor import FieldDescriptor
from grpc_reflection.v1alpha import reflection_pb2
from history import ERROR_STATUSES, NO_RESPONSE, Call, Json

METHOD_PATH = "/zonemeta.v1.Metadata/StreamCalls"
REFLECTION_PATH = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
SCHEMA_FILES = ("google/protobuf/timestamp.proto", "zonemeta/v1/metadata.proto")
# Without a pool of its own, a new channel inherits the backoff of the failed ones.
CHANNEL_OPTIONS = (
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.max_receive_message_length", -1),
)
BYTES_FIELDS = ("checksum", "blob_id")
# The HTTP API omits these while they are false.
OMITTED_FLAGS = ("zonemeta.v1.Written.is_marker_deleted", "zonemeta.v1.Record.is_delete_marker")
# The client then ends the stream with calls in progress, which the server must still answer.
MAX_CALLS_PER_STREAM = 500


def encode_value(name: str, value: Any) -> Any:
    if name in BYTES_FIELDS:
        return bytes.fromhex(value)
    if isinstance(value, list):
        return [encode_value(name, item) for item in value]
    if isinstance(value, dict) and name not in ("metadata", "set"):
        return {field: encode_value(field, item) for field, item in value.items()}
    return value


def decode_field(field: FieldDescriptor, value: Any) -> Any:
    if isinstance(value, bytes):
        return value.hex()
    if field.enum_type:
        return field.enum_type.values_by_number[value].name.lower()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, str | int):
        return value
    if field.message_type and field.message_type.name == "Timestamp":
        return value.ToDatetime().isoformat(timespec="milliseconds") + "Z"
    return [decode_message(item) if field.message_type else item for item in value]


def decode_message(message: Any) -> Json:
    return {
        field.name: decode_field(field, getattr(message, field.name))
        for field in message.DESCRIPTOR.fields
        if (not field.has_presence or message.HasField(field.name))
        and (field.full_name not in OMITTED_FLAGS or getattr(message, field.name))
    }


class CallStream:
    """One stream on a connection of its own."""

    def __init__(self, transport: "StreamTransport", address: str) -> None:
        self.transport = transport
        self.requests: asyncio.Queue[tuple[int, Call, Json] | None] = asyncio.Queue()
        self.results: dict[int, asyncio.Future[tuple[str, Json]]] = {}
        self.call_ids = itertools.count(1)
        self.is_open = True
        self.task = asyncio.create_task(self.run_stream(address))

    async def generate_messages(self, request_type: Any) -> Any:
        while item := await self.requests.get():
            call_id, call, request = item
            if not self.results[call_id].done():
                call.status, call.sent_s = NO_RESPONSE, time.monotonic()
                fields = {call.operation: encode_value("", request)}
                yield request_type(call_id=call_id, **fields).SerializeToString()

    def end_requests(self) -> None:
        self.is_open = False
        self.requests.put_nowait(None)

    def set_result(self, call_id: int, name: str, body: Json) -> None:
        if not self.results[call_id].done():
            self.results[call_id].set_result((name, body))

    async def run_stream(self, address: str) -> None:
        failure: tuple[str, Json] = ("", {"transport_error": "the stream ended with OK before this response"})
        try:
            async with self.transport.open_channel(address) as channel:
                request_type, response_type = await self.transport.fetch_message_types(channel)
                answered_ids = set()
                async for data in channel.stream_stream(METHOD_PATH)(self.generate_messages(request_type)):
                    response = response_type.FromString(data)
                    assert response.call_id not in answered_ids, f"call_id {response.call_id} has two responses"
                    answered_ids.add(response.call_id)
                    name = response.WhichOneof("result")
                    self.set_result(response.call_id, name, decode_message(getattr(response, name)))
        except grpc.aio.AioRpcError as error:
            failure = ("", {"transport_error": f"{error.code()} {error.details()}"})
            # With this metadata, the server promises that no unanswered call was executed.
            if code := (error.trailing_metadata() or {}).get("zonemeta-error-code"):
                failure = ("error", {"code": code, "message": error.details(), "retry_after_ms": 0})
        except asyncio.CancelledError:
            # gRPC cancels a call whose write fails.
            failure = ("", {"transport_error": "the stream was cancelled"})
        self.end_requests()
        for call_id in self.results:
            self.set_result(call_id, *failure)

    async def exchange_call(self, call: Call, request: Json) -> None:
        call_id = next(self.call_ids)
        self.results[call_id] = asyncio.get_running_loop().create_future()
        self.requests.put_nowait((call_id, call, request))
        if call_id == MAX_CALLS_PER_STREAM:
            self.end_requests()
        name, body = await self.results[call_id]
        if name == "error":
            call.status, call.has_retry_after = ERROR_STATUSES.get(body["code"], 500), True
            body = {"error": body}
        elif name:
            assert name == call.operation, f"result is {name}; expected {call.operation}"
            call.status = 200
        call.response = body


class StreamTransport:
    def __init__(self, credentials_directory: Path | None) -> None:
        self.credentials = None
        if credentials_directory:
            files = ((credentials_directory / name).read_bytes() for name in ("ca.pem", "key.pem", "certificate.pem"))
            self.credentials = grpc.ssl_channel_credentials(*files)
        self.message_types: list[Any] = []
        self.streams: dict[str, CallStream] = {}
        # Includes the streams that take no further calls.
        self.tasks: set[asyncio.Task[None]] = set()

    def open_channel(self, address: str) -> Any:
        if self.credentials:
            return grpc.aio.secure_channel(address, self.credentials, CHANNEL_OPTIONS)
        return grpc.aio.insecure_channel(address, CHANNEL_OPTIONS)

    async def fetch_message_types(self, channel: Any) -> list[Any]:
        """Returns the classes of `CallRequest` and `CallResponse`, from the reflection service."""
        if not self.message_types:
            pool = descriptor_pool.DescriptorPool()
            requests = (reflection_pb2.ServerReflectionRequest(file_by_filename=name) for name in SCHEMA_FILES)
            async for data in channel.stream_stream(REFLECTION_PATH)(each.SerializeToString() for each in requests):
                response = reflection_pb2.ServerReflectionResponse.FromString(data).file_descriptor_response
                for file in response.file_descriptor_proto:
                    pool.Add(descriptor_pb2.FileDescriptorProto.FromString(file))
            descriptors = map(pool.FindMessageTypeByName, ("zonemeta.v1.CallRequest", "zonemeta.v1.CallResponse"))
            self.message_types = [message_factory.GetMessageClass(each) for each in descriptors]
        return self.message_types

    async def exchange_call(self, address: str, call: Call, request: Json) -> None:
        stream = self.streams.get(address)
        if not (stream and stream.is_open):
            stream = self.streams[address] = CallStream(self, address)
            self.tasks.add(stream.task)
            stream.task.add_done_callback(self.tasks.discard)
        call.is_streamed = True
        await stream.exchange_call(call, request)
