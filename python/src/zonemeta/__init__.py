"""A client of the zonemeta object metadata store."""

import pkgutil

from zonemeta.async_client import AsyncClient
from zonemeta.calls import generate_request_id
from zonemeta.client import Client
from zonemeta.errors import (
    CursorExpired,
    Error,
    NoSuchBucket,
    NoSuchKey,
    OutcomeUnknown,
    PreconditionFailed,
    QuotaExceeded,
    RetryLater,
)
from zonemeta.types import (
    Delete,
    Get,
    LifecycleRule,
    Location,
    Outcome,
    PartReference,
    Put,
    Quota,
    Record,
    Relocate,
    UpdateMetadata,
    Written,
)

# Stubs that protoc generates from `metadata.proto` are the package `zonemeta.v1`, in another directory of `sys.path`.
__path__ = pkgutil.extend_path(__path__, __name__)

__all__ = [
    "AsyncClient",
    "Client",
    "CursorExpired",
    "Delete",
    "Error",
    "Get",
    "LifecycleRule",
    "Location",
    "NoSuchBucket",
    "NoSuchKey",
    "Outcome",
    "OutcomeUnknown",
    "PartReference",
    "PreconditionFailed",
    "Put",
    "Quota",
    "QuotaExceeded",
    "Record",
    "Relocate",
    "RetryLater",
    "UpdateMetadata",
    "Written",
    "generate_request_id",
]
