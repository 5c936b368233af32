"""Sends one attempt of many requests on a gRPC stream. Requires the extra `zonemeta[grpc]`.

The message types come from the server's reflection service, so the package has no generated code.
"""

import os
import random
import time
from collections.abc import Mapping, Sequence
from datetime import UTC
from pathlib import Path
from typing import Any

import grpc
import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.descriptor import FieldDescriptor
from google.protobuf.message import DecodeError
from grpc_reflection.v1alpha import reflection_pb2

from zonemeta.endpoint_selector import EndpointSelector
from zonemeta.errors import Error, OutcomeUnknown, RetryLater, build_error
from zonemeta.responses import convert_result
from zonemeta.transport import MAX_ATTEMPT_TIMEOUT_S

METHOD_PATH = "/zonemeta.v1.Metadata/StreamCalls"
REFLECTION_PATH = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
SCHEMA_FILES = ("google/protobuf/timestamp.proto", "zonemeta/v1/metadata.proto")
# The API has these as hexadecimal strings.
BYTES_FIELDS = ("checksum", "blob_id")
CHANNEL_OPTIONS = (("grpc.max_reconnect_backoff_ms", 1000), ("grpc.enable_http_proxy", 0))


# The classes of `CallRequest` and `CallResponse`.
MessageTypes = tuple[Any, Any]


class StreamEndpoint:
    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None) -> None:
        self.address = address
        if credentials is None:
            self.channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        else:
            self.channel = grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)

    def fetch_message_types(self, timeout_s: float) -> MessageTypes:
        """Raises `KeyError` for a server of an earlier release."""
        method: Any = self.channel.stream_stream(REFLECTION_PATH)
        requests = (reflection_pb2.ServerReflectionRequest(file_by_filename=name) for name in SCHEMA_FILES)
        pool = descriptor_pool.DescriptorPool()
        for data in method((request.SerializeToString() for request in requests), timeout=timeout_s):
            response = reflection_pb2.ServerReflectionResponse.FromString(data).file_descriptor_response
            for file in response.file_descriptor_proto:
                pool.Add(descriptor_pb2.FileDescriptorProto.FromString(file))
        request_type, response_type = (
            message_factory.GetMessageClass(pool.FindMessageTypeByName(f"zonemeta.v1.{name}"))
            for name in ("CallRequest", "CallResponse")
        )
        return request_type, response_type


class GrpcTransport:
    def __init__(
        self, endpoints: Sequence[str], credentials: str | os.PathLike[str] | None, response_margin_s: float
    ) -> None:
        channel_credentials = None
        if credentials is not None:
            files = (Path(credentials, name).read_bytes() for name in ("ca.pem", "key.pem", "certificate.pem"))
            channel_credentials = grpc.ssl_channel_credentials(*files)
        self._endpoints = [StreamEndpoint(address, channel_credentials) for address in endpoints]
        random.shuffle(self._endpoints)
        self._selector = EndpointSelector(len(endpoints))
        self._response_margin_s = response_margin_s
        self._message_types: MessageTypes | None = None

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.channel.close()

    def send_requests(self, calls: Sequence[tuple[str, Mapping[str, Any]]], timeout_s: float) -> list[Any]:
        """Takes operation names and bodies. Returns a body or an `Error` for each."""
        index, sent_at = self._selector.index, time.monotonic()
        endpoint, timeout_s = self._endpoints[index], min(timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        results: dict[int, Any] = {}
        try:
            self._message_types = self._message_types or endpoint.fetch_message_types(timeout_s)
        except (grpc.RpcError, KeyError, DecodeError) as error:
            failure = build_error("retry_later", f"cannot fetch StreamCalls from {endpoint.address}: {error}")
        else:
            remaining_s = timeout_s - (time.monotonic() - sent_at)
            failure = self._run_stream(endpoint, self._message_types, calls, remaining_s, results)
        now = time.monotonic()
        served_count = sum(not isinstance(result, RetryLater | OutcomeUnknown) for result in results.values())
        if served_count > 0:
            self._selector.record_service(index, now)
        elif not results or now - sent_at >= timeout_s / 2:
            self._selector.record_unresponsive(index, sent_at, now)
        if served_count < len(calls):
            self._selector.leave_endpoint(index, now)
        return [results.get(call_id, failure) for call_id in range(len(calls))]

    def _run_stream(
        self,
        endpoint: StreamEndpoint,
        message_types: MessageTypes,
        calls: Sequence[tuple[str, Mapping[str, Any]]],
        timeout_s: float,
        results: dict[int, Any],
    ) -> Error:
        """Fills `results`, and returns the error of the calls that have none."""
        (request_type, response_type), messages = message_types, []
        timeout_ms = max(round(timeout_s * 1000), 1)
        for call_id, (operation, body) in enumerate(calls):
            try:
                fields = {**encode_value("", body), "timeout_ms": timeout_ms}
                messages.append(request_type(call_id=call_id, **{operation: fields}).SerializeToString())
            except (ValueError, TypeError) as error:
                results[call_id] = build_error("invalid_argument", f"{operation} has an invalid field: {error}")
        method: Any = endpoint.channel.stream_stream(METHOD_PATH)
        stream, reason = method(iter(messages), timeout=timeout_s + self._response_margin_s), "the stream has ended"
        try:
            for data in stream:
                response: Any = response_type.FromString(data)
                (operation, body), name = calls[response.call_id], response.WhichOneof("result")
                if name not in (operation, "error"):
                    raise msgspec.ValidationError(f"result is {name}; expected {operation}")
                result = decode_message(getattr(response, name))
                results[response.call_id] = convert_result(body, {name: result} if name == "error" else result)
        except grpc.RpcError as error:
            # A server of an earlier release has executed nothing.
            if stream.code() == grpc.StatusCode.UNIMPLEMENTED:
                return build_error("retry_later", f"{endpoint.address} lacks StreamCalls; upgrade it")
            reason = str(error)
        except (DecodeError, msgspec.DecodeError, IndexError) as error:
            reason = str(error)
        finally:
            stream.cancel()
        return build_error("outcome_unknown", f"no valid response from {endpoint.address}: {reason}")


def encode_value(name: str, value: Any) -> Any:
    """Converts a value of the API to an argument of a message's constructor."""
    if name in BYTES_FIELDS:
        try:
            return bytes.fromhex(value)
        except ValueError:
            raise ValueError(f"{name} is {value!r}; expected hexadecimal digits") from None
    if name == "locations":
        return [encode_value("", msgspec.to_builtins(location)) for location in value]
    if name == "":
        return {field: encode_value(field, item) for field, item in value.items() if item is not None}
    return value


def decode_message(message: Any) -> dict[str, Any]:
    fields = (field for field in message.DESCRIPTOR.fields if not field.has_presence or message.HasField(field.name))
    return {field.name: decode_field(field, getattr(message, field.name)) for field in fields}


def decode_field(field: FieldDescriptor, value: Any) -> Any:
    if isinstance(value, bytes):
        return value.hex()
    if field.message_type is None:
        return value
    if field.message_type.full_name == "google.protobuf.Timestamp":
        return value.ToDatetime(UTC)
    return dict(value) if isinstance(value, Mapping) else [*map(decode_message, value)]
