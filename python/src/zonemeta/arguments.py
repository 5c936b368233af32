"""Copies a call's arguments before its first attempt, so that every attempt sends what the caller passed."""

from collections.abc import Collection, Mapping
from datetime import datetime
from enum import Enum
from numbers import Real
from typing import Any
from uuid import UUID

import msgspec

from zonemeta.types import Location

# An exact match is faster than `isinstance`.
SCALAR_TYPES = frozenset({type(None), str, int, bool})
# gRPC would send an empty value for None.
REQUIRED_WRITE_FIELDS = frozenset({"bucket", "key", "size", "checksum", "locations"})


def copy_fields(fields: Mapping[Any, Any]) -> dict[str, Any]:
    """Raises `TypeError` for bytes, which JSON would carry as Base64, and for an iterator, which one use exhausts."""
    copy = dict(fields)
    for name, value in copy.items():
        if not isinstance(name, str):
            raise TypeError(f"the name {name!r} has the type {type(name).__name__}; expected str")
        if type(value) not in SCALAR_TYPES:
            copy[name] = copy_value(name, value)
    return copy


def copy_value(name: str, value: Any) -> Any:
    # gRPC would send 0, which names another volume.
    if isinstance(value, Location) and value.volume_id is None:
        raise TypeError(f"a volume_id in {name} is None; expected an int")
    # A record can have thousands.
    if type(value) is Location and SCALAR_TYPES.issuperset(map(type, msgspec.structs.astuple(value))):
        return value
    if type(value) in (list, tuple):
        return [copy_value(name, item) for item in value]
    if value is None or isinstance(value, str | int | datetime | UUID | Enum):
        return value
    if isinstance(value, Mapping):
        return copy_fields(value)
    if isinstance(value, msgspec.Struct):
        return type(value)(**copy_fields(msgspec.structs.asdict(value)))
    if isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"{name} has the type {type(value).__name__}; expected str")
    if isinstance(value, Collection):
        return copy_value(name, list(value))
    if isinstance(value, Real):
        return value
    raise TypeError(f"{name} has the type {type(value).__name__}; expected a str, a number, a list or a dict")


def check_write_fields(body: Mapping[str, Any]) -> None:
    """Takes the result of `copy_fields`. Raises `TypeError` for a value that gRPC would send as an empty one."""
    for name in REQUIRED_WRITE_FIELDS.intersection(body):
        if body[name] is None:
            raise TypeError(f"{name} is None; expected a value")
    if not isinstance(body.get("locations", []), list):
        raise TypeError(f"locations is {body['locations']!r}; expected a list of Location")
