"""The record of a run: calls, faults and their JSON Lines encoding."""

import hashlib
import json
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]

NOT_SENT = -1
NO_RESPONSE = 0
DEFAULT_TIMEOUT_MS = 5000
# The `node_id` of calls through `zonemeta proxy`. No node has it, so no fault excuses the proxy from answering.
PROXY_ID = 2**16
OBJECT_WRITES = ("put_object", "delete_object")
UPLOAD_WRITES = ("create_upload", "put_part", "complete_upload", "abort_upload")
MAINTENANCE_WRITES = ("relocate_object", "acknowledge_garbage", "split_shard")
CONTROLLER_WRITES = ("create_bucket", "update_bucket", "delete_bucket")
WRITES = (*OBJECT_WRITES, *UPLOAD_WRITES, *MAINTENANCE_WRITES, *CONTROLLER_WRITES, "update_metadata")
ERROR_STATUSES = {
    "no_such_key": 404,
    "no_such_bucket": 404,
    "no_such_upload": 404,
    "invalid_part": 409,
    "bucket_exists": 409,
    "bucket_not_empty": 409,
    "request_aborted": 409,
    "quota_exceeded": 409,
    "cursor_expired": 410,
    "precondition_failed": 412,
    "retry_later": 503,
    "outcome_unknown": 504,
    "insufficient_storage": 507,
}


@dataclass(slots=True)
class Call:
    """One exchange, in the form of the HTTP API. Times are CLOCK_MONOTONIC seconds, shared by all processes."""

    operation: str
    request: Json
    node_id: int
    start_s: float
    end_s: float
    status: int
    response: Json = field(default_factory=dict)
    has_retry_after: bool = False
    listing_id: str = ""
    # The size of the batch that carried this request, or 0.
    batch_size: int = 0
    # When the request was written. It separates this client's delay from the node's in a late call.
    sent_s: float = 0
    # Whether gRPC's `StreamCalls` carried it.
    is_streamed: bool = False

    def get_error_code(self) -> str:
        return str(self.response.get("error", {}).get("code", ""))

    def is_definitive(self) -> bool:
        return 200 <= self.status < 500

    def is_outcome_unknown(self) -> bool:
        return self.status in (NO_RESPONSE, 504)

    def encode_json(self) -> str:
        return json.dumps({name: getattr(self, name) for name in self.__slots__})


@dataclass
class Outage:
    """An interval in which a fault excuses a node from responding."""

    node_id: int
    start_s: float
    end_s: float
    # Also allows `insufficient_storage` from every node.
    is_disk_full: bool = False


@dataclass
class Violation:
    """A broken promise, with the calls that demonstrate it."""

    promise: str
    message: str
    evidence: list[Call] = field(default_factory=list)


def compact_record(body: Json) -> Json:
    """Replaces `locations` and `metadata`, up to 1 MB, with their digest."""
    if "locations" not in body:
        return body
    compacted = dict(body)
    content = [compacted.pop("locations"), compacted.pop("metadata", {})]
    encoded = json.dumps(content, sort_keys=True).encode()
    compacted["content_digest"] = hashlib.sha256(encoded).hexdigest()[:16]
    return compacted


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def format_time_ms(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms / 1000, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def iterate_calls(paths: Iterable[Path]) -> Iterator[Call]:
    for path in paths:
        with path.open() as lines:
            yield from (Call(**json.loads(line)) for line in lines)


def read_calls(paths: Iterable[Path]) -> list[Call]:
    """Returns the calls of all `paths`, ordered by start time."""
    return sorted(iterate_calls(paths), key=lambda call: call.start_s)
