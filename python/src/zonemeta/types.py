"""The requests and results of operations, with the field names of the HTTP API."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Literal

from msgspec import Struct


class Location(Struct, frozen=True, omit_defaults=True):
    volume_id: int
    blob_id: str
    offset: int | None = None
    length: int | None = None


class Get(Struct, omit_defaults=True):
    bucket: str
    key: str
    version: int | None = None


class Put(Struct, omit_defaults=True):
    bucket: str
    key: str
    size: int
    checksum: str
    locations: Sequence[Location]
    metadata: Mapping[str, str] | None = None
    if_version: int | None = None
    if_absent: bool = False
    request_id: str | None = None
    if_revision: int | None = None


class Delete(Struct, omit_defaults=True):
    bucket: str
    key: str
    version: int | None = None
    if_version: int | None = None
    request_id: str | None = None
    if_revision: int | None = None
    if_latest_version: int | None = None


class Relocate(Struct, omit_defaults=True):
    bucket: str
    key: str
    if_revision: int
    locations: Sequence[Location]
    version: int | None = None
    request_id: str | None = None


class UpdateMetadata(Struct, omit_defaults=True):
    bucket: str
    key: str
    set: Mapping[str, str] | None = None
    remove: Sequence[str] | None = None
    if_version: int | None = None
    if_revision: int | None = None
    request_id: str | None = None


class PartReference(Struct):
    part_number: int
    checksum: str


class LifecycleRule(Struct, frozen=True, omit_defaults=True):
    """Needs at least one age. Of several rules that cover a key, the shortest age applies."""

    prefix: str = ""
    expire_after_s: int | None = None
    noncurrent_after_s: int | None = None
    abort_uploads_after_s: int | None = None
    is_paused: bool = False
    id: str = ""


class Quota(Struct, frozen=True, omit_defaults=True):
    max_objects: int | None = None
    max_bytes: int | None = None


class Bucket(Struct):
    name: str
    stripe_count: int
    versioning: bool
    version_floor: int
    created_at: datetime
    stripe_depth: int = 0
    change_retention_s: int = 0
    lifecycle_rules: list[LifecycleRule] = []
    quota: Quota | None = None


class Usage(Struct):
    object_count: int
    object_bytes: int
    noncurrent_count: int
    noncurrent_bytes: int
    delete_marker_count: int
    upload_bytes: int


class Written(Struct):
    version: int
    request_id: str


class Deleted(Written):
    is_marker_deleted: bool = False


class Revised(Written):
    """The result of a write that keeps the version."""

    revision: int


Relocated = Revised


class UploadWritten(Struct):
    upload_id: int
    request_id: str


class Outcome(Struct):
    outcome: Literal["committed", "not_committed", "expired"]
    version: int | None = None
    revision: int | None = None


class ObjectSummary(Struct):
    key: str
    version: int
    size: int
    checksum: str
    modified_at: datetime


class Record(ObjectSummary):
    revision: int
    locations: list[Location]
    metadata: dict[str, str]
    is_delete_marker: bool = False


class Change(Struct):
    """Has a `record` unless it deletes."""

    bucket: str
    bucket_id: int
    key: str
    type: Literal["put", "delete", "delete_version", "relocate", "update_metadata"]
    version: int
    committed_at: datetime
    modified_at: datetime
    is_latest: bool
    is_delete_marker: bool
    record: Record | None = None
    replaced_version: int | None = None
    promoted_record: Record | None = None


class ChangePage(Struct):
    changes: list[Change]
    cursor: str
    resolved_time: datetime


class ObjectVersion(ObjectSummary):
    """Has `locations`, `metadata` and any `relocated_bytes` only if the listing included content."""

    revision: int
    is_latest: bool
    is_delete_marker: bool
    locations: list[Location] | None = None
    metadata: dict[str, str] | None = None
    relocated_bytes: str | None = None


class Upload(Struct):
    key: str
    upload_id: int
    created_at: datetime
    metadata: dict[str, str]


class Part(PartReference):
    size: int
    locations: list[Location]


class ScanEntry(Struct):
    """A version, a part, or with `is_garbage` only locations."""

    bucket: str
    key: str
    is_latest: bool
    is_delete_marker: bool
    size: int
    checksum: str
    locations: list[Location]
    metadata: dict[str, str]
    version: int | None = None
    revision: int | None = None
    modified_at: datetime | None = None
    upload_id: int | None = None
    part_number: int | None = None
    is_garbage: bool = False


class PartitionList(Struct):
    partitions: list[str]


class GarbageEntry(Struct):
    """Has `bucket` only in the listing of a partition."""

    garbage_id: str
    key: str
    locations: list[Location]
    bucket: str | None = None


class Page(Struct, kw_only=True):
    next_continuation_token: str | None = None


class ObjectPage(Page):
    objects: list[ObjectSummary]
    common_prefixes: list[str]


class VersionPage(Page):
    versions: list[ObjectVersion]
    common_prefixes: list[str]


class ScanPage(Page):
    entries: list[ScanEntry]
    scanned_count: int


class UploadPage(Page):
    uploads: list[Upload]
    common_prefixes: list[str]


class BucketPage(Page):
    buckets: list[Bucket]


class GarbagePage(Page):
    entries: list[GarbageEntry]


class GarbageHold(Struct):
    hold_id: int
    name: str
    buckets: list[str]
    state: str
    duration_s: int
    created_at: datetime
    expires_at: datetime


class GarbageHolds(Struct):
    holds: list[GarbageHold]
    current_time: datetime
    unconfirmed_shard_count: int


class PartPage(Struct):
    parts: list[Part]
    is_truncated: bool


class NodeStatus(Struct):
    id: int
    zone: str
    address: str
    is_live: bool


class ShardStatus(Struct):
    id: int
    leader: int | None
    successor: int | None
    voters: list[int]
    learners: list[int]
    standbys: list[int]
    awaited_nodes: list[int]
    repair_bytes: int
    repair_time_s: int | None


class ClusterStatus(Struct):
    nodes: list[NodeStatus]
    controller: ShardStatus
    shards: list[ShardStatus]


class HotKey(Struct):
    bucket: str | None
    bucket_id: int
    key: str
    shard_id: int
    node_id: int
    read_count: int
    write_count: int


class HotBucket(Struct):
    bucket: str | None
    bucket_id: int
    read_count: int
    write_count: int
    scan_count: int
    rejection_count: int


class HotKeys(Struct):
    window_s: int
    keys: list[HotKey]
    buckets: list[HotBucket]
    missing_nodes: list[int]
