"""The operations of both clients."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any, TypedDict, TypeVar, Unpack

import msgspec

from zonemeta import types
from zonemeta.calls import (
    Call,
    Listing,
    build_batch,
    build_call,
    build_idempotent_write,
    build_listing,
    build_read,
    build_write,
    build_write_request,
    define_call,
    define_listing,
)
from zonemeta.errors import Error
from zonemeta.retry import Request
from zonemeta.types import Location

FOLLOW_WAIT_MS = 1000

T = TypeVar("T")


class ListingOptions(TypedDict, total=False):
    prefix: str
    delimiter: str
    start_after: str
    max_keys: int
    continuation_token: str | None


class Operations:
    """For `Call[T]`, `Client` returns `T`, and `AsyncClient` a coroutine. For `Listing[T]`, each returns an iterator."""

    @define_call
    def create_bucket(
        self,
        bucket: str,
        *,
        stripe_count: int | None = None,
        stripe_depth: int | None = None,
        versioning: bool = False,
        change_retention_s: int = 0,
        lifecycle_rules: Sequence[types.LifecycleRule] = (),
        quota: types.Quota | None = None,
    ) -> Call[None]:
        body: dict[str, Any] = {"bucket": bucket, "stripe_count": stripe_count, "stripe_depth": stripe_depth}
        body["versioning"] = versioning
        # A node of 0.3.0 refuses these fields.
        settings = {"change_retention_s": change_retention_s, "lifecycle_rules": lifecycle_rules, "quota": quota}
        body.update({name: value for name, value in settings.items() if value})
        return build_call("create_bucket", Request(body, is_write=True), dict).discard_result()

    @define_call
    def get_bucket(self, bucket: str) -> Call[types.Bucket]:
        return build_read("get_bucket", types.Bucket, bucket=bucket)

    @define_call
    def update_bucket(
        self,
        bucket: str,
        *,
        versioning: bool | None = None,
        change_retention_s: int | None = None,
        lifecycle_rules: Sequence[types.LifecycleRule] | None = None,
        quota: types.Quota | None = None,
    ) -> Call[types.Bucket]:
        """Returns once no write can follow the previous settings.

        `versioning` can be turned on, and not off. A `change_retention_s` of 0 turns the change feed off.
        `lifecycle_rules` replaces all rules, and `quota` both limits, so `[]` and `Quota()` remove them.
        """
        body: dict[str, Any] = {"bucket": bucket, "versioning": versioning, "change_retention_s": change_retention_s}
        body.update({"lifecycle_rules": lifecycle_rules, "quota": quota})
        return build_call("update_bucket", Request(body, is_write=True), types.Bucket)

    @define_call
    def get_usage(self, bucket: str, *, prefix: str | None = None) -> Call[types.Usage]:
        """Exact once writes are quiet. With `prefix`, the nodes scan its keys."""
        return build_read("get_usage", types.Usage, bucket=bucket, prefix=prefix)

    @define_call
    def delete_bucket(self, bucket: str) -> Call[None]:
        return build_call("delete_bucket", Request({"bucket": bucket}, is_write=True), dict).discard_result()

    @define_call
    def list_buckets(self) -> Call[list[types.Bucket]]:
        return build_read("list_buckets", dict[str, list[types.Bucket]]).map_result(lambda result: result["buckets"])

    @define_listing
    def paginate_buckets(
        self, *, max_buckets: int = 1000, continuation_token: str | None = None
    ) -> Listing[types.BucketPage]:
        return build_listing(
            "list_buckets", types.BucketPage, max_buckets=max_buckets, continuation_token=continuation_token
        )

    @define_call
    def put_object(
        self,
        bucket: str,
        key: str,
        *,
        size: int,
        checksum: str,
        locations: Sequence[Location],
        metadata: Mapping[str, str] | None = None,
        if_version: int | None = None,
        if_revision: int | None = None,
        if_absent: bool = False,
        request_id: str | None = None,
    ) -> Call[types.Written]:
        put = types.Put(
            bucket, key, size, checksum, locations, metadata, if_version, if_absent, request_id, if_revision
        )
        return build_write("put_object", types.Written, **msgspec.structs.asdict(put))

    @define_call
    def get_object(
        self, bucket: str, key: str, *, version: int | None = None, include_delete_marker: bool = False
    ) -> Call[types.Record]:
        # A node of 0.3.0 refuses the field even if it is null.
        options = {"include_delete_marker": True} if include_delete_marker else {}
        return build_read("get_object", types.Record, bucket=bucket, key=key, version=version, **options)

    @define_call
    def delete_object(
        self,
        bucket: str,
        key: str,
        *,
        version: int | None = None,
        if_version: int | None = None,
        if_revision: int | None = None,
        if_latest_version: int | None = None,
        request_id: str | None = None,
    ) -> Call[types.Deleted]:
        delete = types.Delete(bucket, key, version, if_version, request_id, if_revision, if_latest_version)
        return build_write("delete_object", types.Deleted, **msgspec.structs.asdict(delete))

    @define_call
    def relocate_object(
        self,
        bucket: str,
        key: str,
        *,
        if_revision: int,
        locations: Sequence[Location],
        version: int | None = None,
        request_id: str | None = None,
    ) -> Call[types.Revised]:
        fields = {"if_revision": if_revision, "locations": locations, "version": version, "request_id": request_id}
        return build_write("relocate_object", types.Revised, bucket=bucket, key=key, **fields)

    @define_call
    def update_metadata(
        self,
        bucket: str,
        key: str,
        *,
        set: Mapping[str, str] | None = None,
        remove: Sequence[str] | None = None,
        if_version: int | None = None,
        if_revision: int | None = None,
        request_id: str | None = None,
    ) -> Call[types.Revised]:
        """Adds or replaces the entries in `set`, and removes the names in `remove`. The version stays."""
        update = types.UpdateMetadata(bucket, key, set, remove, if_version, if_revision, request_id)
        return build_write("update_metadata", types.Revised, **msgspec.structs.asdict(update))

    @define_call
    def get_outcome(self, request_id: str) -> Call[types.Outcome]:
        """Aborts the write if it has not committed, so that the answer is final."""
        return build_read("get_outcome", types.Outcome, request_id=request_id)

    @define_call
    def batch_get_objects(self, requests: Iterable[types.Get]) -> Call[list[types.Record | Error]]:
        reads = [Request(msgspec.structs.asdict(get), is_write=False) for get in requests]
        return build_batch("batch_get_objects", reads, types.Record)

    @define_call
    def batch_put_objects(self, requests: Iterable[types.Put]) -> Call[list[types.Written | Error]]:
        writes = [build_write_request(msgspec.structs.asdict(put)) for put in requests]
        return build_batch("batch_put_objects", writes, types.Written)

    @define_call
    def batch_delete_objects(self, requests: Iterable[types.Delete]) -> Call[list[types.Deleted | Error]]:
        writes = [build_write_request(msgspec.structs.asdict(delete)) for delete in requests]
        return build_batch("batch_delete_objects", writes, types.Deleted)

    @define_call
    def batch_relocate_objects(self, requests: Iterable[types.Relocate]) -> Call[list[types.Revised | Error]]:
        writes = [build_write_request(msgspec.structs.asdict(relocation)) for relocation in requests]
        return build_batch("batch_relocate_objects", writes, types.Revised)

    @define_call
    def batch_update_metadata(self, requests: Iterable[types.UpdateMetadata]) -> Call[list[types.Revised | Error]]:
        writes = [build_write_request(msgspec.structs.asdict(update)) for update in requests]
        return build_batch("batch_update_metadata", writes, types.Revised)

    @define_call
    def create_upload(
        self, bucket: str, key: str, *, metadata: Mapping[str, str] | None = None, request_id: str | None = None
    ) -> Call[types.UploadWritten]:
        fields = {"metadata": metadata, "request_id": request_id}
        return build_write("create_upload", types.UploadWritten, bucket=bucket, key=key, **fields)

    @define_call
    def put_part(
        self,
        bucket: str,
        key: str,
        upload_id: int,
        part_number: int,
        *,
        size: int,
        checksum: str,
        locations: Sequence[Location],
        request_id: str | None = None,
    ) -> Call[types.UploadWritten]:
        part = {"part_number": part_number, "size": size, "checksum": checksum, "locations": locations}
        target = {"bucket": bucket, "key": key, "upload_id": upload_id, "request_id": request_id}
        return build_write("put_part", types.UploadWritten, **target, **part)

    @define_call
    def complete_upload(
        self,
        bucket: str,
        key: str,
        upload_id: int,
        *,
        parts: Iterable[types.PartReference],
        checksum: str,
        if_version: int | None = None,
        if_revision: int | None = None,
        if_absent: bool = False,
        request_id: str | None = None,
    ) -> Call[types.Written]:
        references = [types.PartReference(part.part_number, part.checksum) for part in parts]
        fields = {"parts": references, "checksum": checksum}
        conditions = {"if_version": if_version, "if_revision": if_revision, "if_absent": if_absent}
        target = {"bucket": bucket, "key": key, "upload_id": upload_id, "request_id": request_id}
        return build_write("complete_upload", types.Written, **target, **fields, **conditions)

    @define_call
    def abort_upload(
        self, bucket: str, key: str, upload_id: int, *, request_id: str | None = None
    ) -> Call[types.UploadWritten]:
        target = {"bucket": bucket, "key": key, "upload_id": upload_id, "request_id": request_id}
        return build_write("abort_upload", types.UploadWritten, **target)

    @define_listing
    def paginate_objects(self, bucket: str, **options: Unpack[ListingOptions]) -> Listing[types.ObjectPage]:
        return build_listing("list_objects", types.ObjectPage, bucket=bucket, **options)

    @define_listing
    def paginate_versions(
        self, bucket: str, *, include_content: bool = False, **options: Unpack[ListingOptions]
    ) -> Listing[types.VersionPage]:
        fields = {"bucket": bucket, "include_content": include_content, **options}
        return build_listing("list_versions", types.VersionPage, **fields)

    @define_listing
    def paginate_uploads(self, bucket: str, **options: Unpack[ListingOptions]) -> Listing[types.UploadPage]:
        return build_listing("list_uploads", types.UploadPage, bucket=bucket, **options)

    @define_listing
    def paginate_parts(
        self, bucket: str, key: str, upload_id: int, *, max_parts: int | None = None
    ) -> Listing[types.PartPage]:
        fields = {"bucket": bucket, "key": key, "upload_id": upload_id, "max_parts": max_parts}

        def build_next_call(page: types.PartPage) -> Call[types.PartPage] | None:
            if not page.is_truncated:
                return None
            return build_read(
                "list_parts", types.PartPage, **fields, start_after_part_number=page.parts[-1].part_number
            )

        return Listing(build_read("list_parts", types.PartPage, **fields), build_next_call)

    @define_call
    def list_partitions(self, bucket: str | None = None, *, max_count: int) -> Call[list[str]]:
        """Returns up to `max_count` disjoint partitions that cover `bucket`, or all buckets."""
        call = build_read("list_partitions", types.PartitionList, bucket=bucket, max_count=max_count)
        return call.map_result(lambda result: result.partitions)

    @define_listing
    def scan_objects(
        self, partition: str, *, volume_ids: Sequence[int] | None = None, continuation_token: str | None = None
    ) -> Listing[types.ScanPage]:
        fields = {"partition": partition, "volume_ids": volume_ids, "continuation_token": continuation_token}
        return build_listing("scan_objects", types.ScanPage, **fields)

    @define_listing
    def find_volume_references(
        self, partition: str, volume_ids: Sequence[int], *, sealed_at: datetime, continuation_token: str | None = None
    ) -> Listing[types.ScanPage]:
        """Also returns all unacknowledged garbage. Fails until the request IDs up to `sealed_at` have expired."""
        fields = {"volume_ids": volume_ids, "sealed_at": sealed_at, "continuation_token": continuation_token}
        return build_listing("find_volume_references", types.ScanPage, partition=partition, **fields)

    @define_listing
    def paginate_garbage(
        self, bucket: str | None = None, *, partition: str | None = None, min_age_ms: int | None = None
    ) -> Listing[types.GarbagePage]:
        """Takes either `bucket` or `partition`."""
        # A node of 0.3.0 refuses the field even if it is null.
        fields = {} if partition is None else {"partition": partition}
        return build_listing("list_garbage", types.GarbagePage, bucket=bucket, min_age_ms=min_age_ms, **fields)

    @define_call
    def acknowledge_garbage(self, bucket: str, garbage_ids: Iterable[str]) -> Call[None]:
        return build_idempotent_write(
            "acknowledge_garbage", dict, bucket=bucket, garbage_ids=list(garbage_ids)
        ).discard_result()

    @define_call
    def create_garbage_hold(
        self, name: str, *, duration_s: int, buckets: Sequence[str] = ()
    ) -> Call[types.GarbageHold]:
        body: dict[str, Any] = {"name": name, "duration_s": duration_s, "buckets": buckets}
        return build_call("create_garbage_hold", Request(body, is_write=True), types.GarbageHold)

    @define_call
    def renew_garbage_hold(self, hold_id: int, *, is_final: bool = False) -> Call[types.GarbageHold]:
        body = {"hold_id": hold_id, "is_final": is_final}
        return build_idempotent_write("renew_garbage_hold", types.GarbageHold, **body)

    @define_call
    def release_garbage_hold(self, hold_id: int, *, accept_data_loss: bool) -> Call[None]:
        return build_idempotent_write(
            "release_garbage_hold", dict, hold_id=hold_id, accept_data_loss=accept_data_loss
        ).discard_result()

    @define_call
    def list_garbage_holds(self) -> Call[types.GarbageHolds]:
        return build_read("list_garbage_holds", types.GarbageHolds)

    @define_call
    def read_changes(
        self,
        partition: str,
        *,
        cursor: str | None = None,
        start_time: datetime | None = None,
        max_changes: int | None = None,
        wait_ms: int = 0,
    ) -> Call[types.ChangePage]:
        """Returns one page. `wait_ms` extends the timeout, and `start_time` needs a time zone."""
        return _build_change_read(partition, cursor, start_time, max_changes, wait_ms)

    @define_listing
    def paginate_changes(
        self,
        partition: str,
        *,
        cursor: str | None = None,
        start_time: datetime | None = None,
        max_changes: int | None = None,
        wait_ms: int = FOLLOW_WAIT_MS,
    ) -> Listing[types.ChangePage]:
        """Follows the cursors without end. An idle partition yields an empty page every `wait_ms`."""
        return _build_change_listing(partition, cursor, start_time, max_changes, wait_ms, lambda page: [page])

    @define_listing
    def follow_changes(
        self, partition: str, *, cursor: str | None = None, start_time: datetime | None = None
    ) -> Listing[types.Change]:
        """Yields each change of `paginate_changes`."""
        return _build_change_listing(partition, cursor, start_time, None, FOLLOW_WAIT_MS, lambda page: page.changes)

    @define_call
    def get_status(self) -> Call[types.ClusterStatus]:
        return build_read("get_status", types.ClusterStatus)

    @define_call
    def get_hot_keys(self) -> Call[types.HotKeys]:
        """Requires the administrator's role."""
        return build_read("get_hot_keys", types.HotKeys)


def _build_change_read(
    partition: str, cursor: str | None, start_time: datetime | None, max_changes: int | None, wait_ms: int
) -> Call[types.ChangePage]:
    start = {"cursor": cursor, "start_time": start_time}
    request = Request({"partition": partition, **start, "max_changes": max_changes, "wait_ms": wait_ms}, is_write=False)
    return build_call("read_changes", request, types.ChangePage, max(wait_ms, 0) / 1000)


def _build_change_listing(
    partition: str,
    cursor: str | None,
    start_time: datetime | None,
    max_changes: int | None,
    wait_ms: int,
    get_items: Callable[[types.ChangePage], Iterable[T]],
) -> Listing[T]:
    first_call = _build_change_read(partition, cursor, start_time, max_changes, wait_ms)
    return Listing(
        first_call, lambda page: _build_change_read(partition, page.cursor, None, max_changes, wait_ms), get_items
    )
