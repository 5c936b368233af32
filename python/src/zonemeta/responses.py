"""Accepts a response only if it is a node's answer to the request. Anything else says nothing about the outcome."""

import uuid
from collections.abc import Mapping
from typing import Any, Literal

import msgspec

from zonemeta.errors import Error, build_error


class ErrorDetail(msgspec.Struct):
    # An intermediary's error can have the same fields, but has another code.
    code: Literal[
        "invalid_argument",
        "unauthenticated",
        "permission_denied",
        "no_such_key",
        "no_such_bucket",
        "no_such_upload",
        "bucket_exists",
        "bucket_not_empty",
        "invalid_part",
        "quota_exceeded",
        "cursor_expired",
        "request_aborted",
        "request_expired",
        "precondition_failed",
        "retry_later",
        "outcome_unknown",
        "insufficient_storage",
    ]
    message: str
    request_id: str | None = None
    retry_after_ms: int = 0


def decode_response(request: Mapping[str, Any], status: int, data: bytearray) -> Any:
    """Returns the body or its `Error`, and a list of those for a batch. Raises `msgspec.DecodeError` otherwise."""
    result = convert_result(request, msgspec.json.decode(data, type=dict[str, Any]))
    if isinstance(result, Error):
        return result
    if status != 200:
        raise msgspec.ValidationError(f"status is {status} without an error; expected 200")
    if "requests" not in request:
        return result
    requests, results = request["requests"], msgspec.convert(result.get("results"), list[dict[str, Any]])
    if len(results) != len(requests):
        raise msgspec.ValidationError(f"results has {len(results)} entries; expected {len(requests)}")
    return [*map(convert_result, requests, results)]


def convert_result(request: Mapping[str, Any], body: dict[str, Any]) -> dict[str, Any] | Error:
    if "error" not in body:
        check_identity(request, body)
        return body
    error = msgspec.convert(body["error"], ErrorDetail)
    check_identity(request, body["error"])
    return build_error(error.code, error.message, error.request_id, error.retry_after_ms)


def check_identity(request: Mapping[str, Any], body: Mapping[str, Any]) -> None:
    for name, normalize in (("key", str), ("request_id", normalize_request_id)):
        found, expected = body.get(name), request.get(name)
        if found != expected and None not in (found, expected) and found != normalize(str(expected)):
            raise msgspec.ValidationError(f"{name} is {found!r}; expected {expected!r}")


def normalize_request_id(request_id: str) -> str:
    """A node accepts every spelling of the UUID, and answers with the canonical one."""
    text, _, path = request_id.partition(":")
    try:
        return f"{uuid.UUID(text)}:{path}"
    except ValueError:
        return request_id
