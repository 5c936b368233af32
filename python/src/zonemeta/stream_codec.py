"""Converts between the bodies of the API and the messages of `StreamCalls`.

The message types come from the server's reflection service, so the package has no generated code.
"""

import functools
from collections.abc import Callable, Iterable, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any

import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.descriptor import Descriptor, FieldDescriptor
from google.protobuf.message import DecodeError
from grpc_reflection.v1alpha import reflection_pb2

from zonemeta.errors import Error, build_error
from zonemeta.responses import convert_result
from zonemeta.types import Location

METHOD_PATH = "/zonemeta.v1.Metadata/StreamCalls"
REFLECTION_PATH = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
SCHEMA_FILE = "zonemeta/v1/metadata.proto"
SCHEMA_REQUESTS = [
    reflection_pb2.ServerReflectionRequest(file_by_filename=name).SerializeToString()
    for name in ("google/protobuf/timestamp.proto", SCHEMA_FILE)
]
EPOCH = datetime.fromtimestamp(0, UTC)
# A larger message would end the stream, and so fail the other calls.
MAX_REQUEST_BYTES = 4 << 20
# What a malformed schema or response raises.
DECODE_ERRORS = (DecodeError, msgspec.DecodeError, LookupError)


class StreamCodec:
    def __init__(self, schema_responses: Iterable[bytes]) -> None:
        """Takes the responses to `SCHEMA_REQUESTS`. Raises one of `DECODE_ERRORS` if they lack the messages."""
        pool = descriptor_pool.DescriptorPool()
        for data in schema_responses:
            response = reflection_pb2.ServerReflectionResponse.FromString(data).file_descriptor_response
            for file in response.file_descriptor_proto:
                pool.Add(descriptor_pb2.FileDescriptorProto.FromString(file))
        if "CallRequest" not in pool.FindFileByName(SCHEMA_FILE).message_types_by_name:
            raise LookupError("the server lacks StreamCalls; upgrade it")
        self._request_type: Any
        self._request_type, self._response_type = (
            message_factory.GetMessageClass(pool.FindMessageTypeByName(f"zonemeta.v1.{name}"))
            for name in ("CallRequest", "CallResponse")
        )

    def encode_request(self, call_id: int, operation: str, body: Mapping[str, Any], timeout_s: float) -> bytes | Error:
        try:
            fields = encode_fields(body)
            fields["timeout_ms"] = max(round(timeout_s * 1000), 1)
            data: bytes = self._request_type(call_id=call_id, **{operation: fields}).SerializeToString()
        # The conversion of a caller's value can raise anything, which must not end the stream that other calls share.
        except Exception as error:  # noqa: BLE001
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


def encode_bytes(name: str, value: str) -> bytes:
    try:
        return bytes.fromhex(value)
    except ValueError:
        raise ValueError(f"{name} is {value!r}; expected hexadecimal digits") from None


def encode_fields(body: Mapping[str, Any]) -> dict[str, Any]:
    """Returns the arguments of a request's constructor, which skips those that are None."""
    fields = dict(body)
    if "checksum" in body:
        fields["checksum"] = encode_bytes("checksum", body["checksum"])
    if "locations" in body:
        fields["locations"] = [
            {
                "volume_id": item.volume_id,
                "blob_id": encode_bytes("blob_id", item.blob_id),
                "offset": item.offset,
                "length": item.length,
            }
            for item in body["locations"]
        ]
    if "parts" in body:
        fields["parts"] = [encode_fields(msgspec.structs.asdict(part)) for part in body["parts"]]
    # A repeated field would take each character as an element.
    if isinstance(body.get("remove"), str):
        raise TypeError(f"remove is {body['remove']!r}; expected a list of names")
    return fields


def decode_message(message: Any) -> dict[str, Any]:
    return {
        name: getattr(message, name) if decode_field is None else decode_field(getattr(message, name))
        for name, has_presence, decode_field in list_field_decoders(message.DESCRIPTOR)
        if not has_presence or message.HasField(name)
    }


@functools.lru_cache
def list_field_decoders(descriptor: Descriptor) -> list[tuple[str, bool, Callable[[Any], Any] | None]]:
    return [(field.name, field.has_presence, find_field_decoder(field)) for field in descriptor.fields]


def find_field_decoder(field: FieldDescriptor) -> Callable[[Any], Any] | None:
    """Returns None for a value that needs no conversion."""
    if (enum_type := field.enum_type) is not None:
        return lambda number: enum_type.values_by_number[number].name.lower()
    if field.message_type is not None:
        return MESSAGE_DECODERS.get(field.message_type.name)
    return bytes.hex if field.type == FieldDescriptor.TYPE_BYTES else None


def decode_locations(messages: Iterable[Any]) -> list[Location]:
    """A record can have thousands, for which `decode_message` is too slow."""
    return [
        Location(
            item.volume_id,
            item.blob_id.hex(),
            item.offset if item.HasField("offset") else None,
            item.length if item.HasField("length") else None,
        )
        for item in messages
    ]


MESSAGE_DECODERS: dict[str, Callable[[Any], Any]] = {
    "Location": decode_locations,
    "MetadataEntry": dict,
    "Timestamp": lambda timestamp: EPOCH + timedelta(0, timestamp.seconds, timestamp.nanos // 1000),
}
