"""Converts between the bodies of the API and the messages of `StreamCalls`.

The message types come from the server's reflection service, so the package has no generated code.
"""

from collections.abc import Iterable, Mapping
from datetime import UTC
from typing import Any

import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.descriptor import FieldDescriptor
from google.protobuf.message import DecodeError
from grpc_reflection.v1alpha import reflection_pb2

from zonemeta.errors import Error, build_error
from zonemeta.responses import convert_result

METHOD_PATH = "/zonemeta.v1.Metadata/StreamCalls"
REFLECTION_PATH = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
SCHEMA_REQUESTS = [
    reflection_pb2.ServerReflectionRequest(file_by_filename=name).SerializeToString()
    for name in ("google/protobuf/timestamp.proto", "zonemeta/v1/metadata.proto")
]
# The API has these as hexadecimal strings.
BYTES_FIELDS = ("checksum", "blob_id")
# A larger message would end the stream, and so fail the other calls.
MAX_REQUEST_BYTES = 4 << 20
# What a malformed schema or response raises.
DECODE_ERRORS = (DecodeError, msgspec.DecodeError, LookupError)


class StreamCodec:
    def __init__(self, schema_responses: Iterable[bytes]) -> None:
        """Takes the responses to `SCHEMA_REQUESTS`. Raises `KeyError` for a server of an earlier release."""
        pool = descriptor_pool.DescriptorPool()
        for data in schema_responses:
            response = reflection_pb2.ServerReflectionResponse.FromString(data).file_descriptor_response
            for file in response.file_descriptor_proto:
                pool.Add(descriptor_pb2.FileDescriptorProto.FromString(file))
        self._request_type: Any
        self._request_type, self._response_type = (
            message_factory.GetMessageClass(pool.FindMessageTypeByName(f"zonemeta.v1.{name}"))
            for name in ("CallRequest", "CallResponse")
        )

    def encode_request(self, call_id: int, operation: str, body: Mapping[str, Any], timeout_s: float) -> bytes | Error:
        try:
            fields = {**encode_value("", body), "timeout_ms": max(round(timeout_s * 1000), 1)}
            data: bytes = self._request_type(call_id=call_id, **{operation: fields}).SerializeToString()
        except (ValueError, TypeError, AttributeError) as error:
            return build_error("invalid_argument", f"{operation} has an invalid field: {error}")
        if len(data) > MAX_REQUEST_BYTES:
            return build_error(
                "invalid_argument", f"{operation} has {len(data)} bytes; expected at most {MAX_REQUEST_BYTES}"
            )
        return data

    def parse_response(self, data: bytes) -> Any:
        return self._response_type.FromString(data)


def decode_result(response: Any, operation: str, body: Mapping[str, Any]) -> dict[str, Any] | Error:
    """Raises one of `DECODE_ERRORS` unless `response` answers the request with `operation` and `body`."""
    if (name := response.WhichOneof("result")) not in (operation, "error"):
        raise msgspec.ValidationError(f"result is {name}; expected {operation}")
    result = decode_message(getattr(response, name))
    return convert_result(body, {name: result} if name == "error" else result)


def encode_value(name: str, value: Any) -> Any:
    """Converts a value of the API to an argument of a message's constructor."""
    if name in BYTES_FIELDS:
        try:
            return bytes.fromhex(value)
        except ValueError:
            raise ValueError(f"{name} is {value!r}; expected hexadecimal digits") from None
    if name in ("locations", "parts"):
        return [encode_value("", msgspec.to_builtins(item)) for item in value]
    # A repeated field would take each character as an element.
    if name == "remove" and isinstance(value, str):
        raise TypeError(f"remove is {value!r}; expected a list of names")
    if name == "":
        return {field: encode_value(field, item) for field, item in value.items() if item is not None}
    return value


def decode_message(message: Any) -> dict[str, Any]:
    fields = (field for field in message.DESCRIPTOR.fields if not field.has_presence or message.HasField(field.name))
    return {field.name: decode_field(field, getattr(message, field.name)) for field in fields}


def decode_field(field: FieldDescriptor, value: Any) -> Any:
    if isinstance(value, bytes):
        return value.hex()
    if field.enum_type is not None:
        return field.enum_type.values_by_number[value].name.lower()
    if field.message_type is None:
        return value
    if field.message_type.full_name == "google.protobuf.Timestamp":
        return value.ToDatetime(UTC)
    return dict(value) if isinstance(value, Mapping) else [*map(decode_message, value)]
