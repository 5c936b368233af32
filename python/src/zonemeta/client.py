"""The operations."""

import itertools
import os
import time
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from typing import TYPE_CHECKING, Any, Self, TypedDict, TypeVar, Unpack

import msgspec

from zonemeta import types
from zonemeta.errors import Error
from zonemeta.retry import Request, repeat_requests
from zonemeta.transport import Transport
from zonemeta.types import Location

if TYPE_CHECKING:
    from zonemeta.grpc_transport import GrpcTransport

MAX_RESPONSE_MARGIN_S = 0.25
REQUESTS_PER_STREAM = 1000
# The operation and the result type of each request type.
STREAMED_OPERATIONS: dict[type, tuple[str, type]] = {
    types.Get: ("get_object", types.Record),
    types.Put: ("put_object", types.Written),
    types.Delete: ("delete_object", types.Deleted),
    types.Relocate: ("relocate_object", types.Revised),
    types.UpdateMetadata: ("update_metadata", types.Revised),
}

T = TypeVar("T")
PageType = TypeVar("PageType", bound=types.Page)


class ListingOptions(TypedDict, total=False):
    prefix: str
    delimiter: str
    start_after: str
    max_keys: int
    continuation_token: str | None


def generate_request_id(bucket: str, key: str) -> str:
    """Returns an ID for one write of `key`: a UUIDv7, then the path."""
    data = bytearray((time.time_ns() // 1_000_000).to_bytes(6) + os.urandom(10))
    data[6] = 0x70 | data[6] & 0x0F
    data[8] = 0x80 | data[8] & 0x3F
    return f"{uuid.UUID(bytes=bytes(data))}:{bucket}/{key}"


def _build_write(body: dict[str, Any]) -> Request:
    if body.get("request_id") is None:
        body["request_id"] = generate_request_id(body["bucket"], body["key"])
    # A node rejects a field that its release lacks, even a null one.
    return Request({name: value for name, value in body.items() if value is not None}, is_write=True)


class Client:
    """Safe across threads and forks.

    `endpoints` are the HTTP addresses of any nodes, and `pool_size` is the connections kept to each.
    `credentials` is a directory with `ca.pem`, `certificate.pem` and `key.pem`. `timeout_s` limits each call, retries
    included, and each page of a listing.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        credentials: str | os.PathLike[str] | None = None,
        timeout_s: float = 10,
        attempt_timeout_s: float = 2,
        pool_size: int = 32,
    ) -> None:
        # The node answers at `timeout_ms`, so only a silent node takes this much longer.
        response_margin_s = min(MAX_RESPONSE_MARGIN_S, timeout_s / 4)
        self._transport = Transport(endpoints, credentials, pool_size, response_margin_s)
        self._timeout_s = timeout_s - response_margin_s
        self._attempt_timeout_s = attempt_timeout_s
        self._grpc_arguments = (list(endpoints), credentials, response_margin_s)
        self._grpc_transport: GrpcTransport | None = None

    def close(self) -> None:
        self._transport.close()
        if (transport := self._grpc_transport) is not None:
            self._grpc_transport = None
            transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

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
    ) -> None:
        body: dict[str, Any] = {"bucket": bucket, "stripe_count": stripe_count, "stripe_depth": stripe_depth}
        body["versioning"] = versioning
        # A node of 0.3.0 refuses these fields.
        settings = {"change_retention_s": change_retention_s, "lifecycle_rules": lifecycle_rules, "quota": quota}
        body.update({name: value for name, value in settings.items() if value})
        self._execute_request("create_bucket", Request(body, is_write=True), dict)

    def get_bucket(self, bucket: str) -> types.Bucket:
        return self._execute_read("get_bucket", types.Bucket, bucket=bucket)

    def update_bucket(
        self,
        bucket: str,
        *,
        versioning: bool | None = None,
        change_retention_s: int | None = None,
        lifecycle_rules: Sequence[types.LifecycleRule] | None = None,
        quota: types.Quota | None = None,
    ) -> types.Bucket:
        """Returns once no write can follow the previous settings.

        `versioning` can be turned on, and not off. A `change_retention_s` of 0 turns the change feed off.
        `lifecycle_rules` replaces all rules, and `quota` both limits, so `[]` and `Quota()` remove them.
        """
        body: dict[str, Any] = {"bucket": bucket, "versioning": versioning, "change_retention_s": change_retention_s}
        body.update({"lifecycle_rules": lifecycle_rules, "quota": quota})
        return self._execute_request("update_bucket", Request(body, is_write=True), types.Bucket)

    def get_usage(self, bucket: str, *, prefix: str | None = None) -> types.Usage:
        """Exact once writes are quiet. With `prefix`, the nodes scan its keys."""
        return self._execute_read("get_usage", types.Usage, bucket=bucket, prefix=prefix)

    def delete_bucket(self, bucket: str) -> None:
        self._execute_request("delete_bucket", Request({"bucket": bucket}, is_write=True), dict)

    def list_buckets(self) -> list[types.Bucket]:
        return self._execute_read("list_buckets", dict[str, list[types.Bucket]])["buckets"]

    def paginate_buckets(
        self, *, max_buckets: int = 1000, continuation_token: str | None = None
    ) -> Iterator[types.BucketPage]:
        return self._paginate_listing(
            "list_buckets", types.BucketPage, max_buckets=max_buckets, continuation_token=continuation_token
        )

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
    ) -> types.Written:
        put = types.Put(
            bucket, key, size, checksum, locations, metadata, if_version, if_absent, request_id, if_revision
        )
        return self._execute_write("put_object", types.Written, **msgspec.structs.asdict(put))

    def get_object(
        self, bucket: str, key: str, *, version: int | None = None, include_delete_marker: bool = False
    ) -> types.Record:
        # A node of 0.3.0 refuses the field even if it is null.
        options = {"include_delete_marker": True} if include_delete_marker else {}
        return self._execute_read("get_object", types.Record, bucket=bucket, key=key, version=version, **options)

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
    ) -> types.Deleted:
        delete = types.Delete(bucket, key, version, if_version, request_id, if_revision, if_latest_version)
        return self._execute_write("delete_object", types.Deleted, **msgspec.structs.asdict(delete))

    def relocate_object(
        self,
        bucket: str,
        key: str,
        *,
        if_revision: int,
        locations: Sequence[Location],
        version: int | None = None,
        request_id: str | None = None,
    ) -> types.Revised:
        fields = {"if_revision": if_revision, "locations": locations, "version": version, "request_id": request_id}
        return self._execute_write("relocate_object", types.Revised, bucket=bucket, key=key, **fields)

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
    ) -> types.Revised:
        """Adds or replaces the entries in `set`, and removes the names in `remove`. The version stays."""
        update = types.UpdateMetadata(bucket, key, set, remove, if_version, if_revision, request_id)
        return self._execute_write("update_metadata", types.Revised, **msgspec.structs.asdict(update))

    def get_outcome(self, request_id: str) -> types.Outcome:
        """Aborts the write if it has not committed, so that the answer is final."""
        return self._execute_read("get_outcome", types.Outcome, request_id=request_id)

    def batch_get_objects(self, requests: Iterable[types.Get]) -> list[types.Record | Error]:
        reads = [Request(msgspec.structs.asdict(get), is_write=False) for get in requests]
        return self._execute_batch("batch_get_objects", reads, types.Record)

    def batch_put_objects(self, requests: Iterable[types.Put]) -> list[types.Written | Error]:
        writes = [_build_write(msgspec.structs.asdict(put)) for put in requests]
        return self._execute_batch("batch_put_objects", writes, types.Written)

    def batch_delete_objects(self, requests: Iterable[types.Delete]) -> list[types.Deleted | Error]:
        writes = [_build_write(msgspec.structs.asdict(delete)) for delete in requests]
        return self._execute_batch("batch_delete_objects", writes, types.Deleted)

    def batch_relocate_objects(self, requests: Iterable[types.Relocate]) -> list[types.Revised | Error]:
        writes = [_build_write(msgspec.structs.asdict(relocation)) for relocation in requests]
        return self._execute_batch("batch_relocate_objects", writes, types.Revised)

    def batch_update_metadata(self, requests: Iterable[types.UpdateMetadata]) -> list[types.Revised | Error]:
        writes = [_build_write(msgspec.structs.asdict(update)) for update in requests]
        return self._execute_batch("batch_update_metadata", writes, types.Revised)

    def stream_requests(
        self, requests: Iterable[types.Get | types.Put | types.Delete | types.Relocate | types.UpdateMetadata]
    ) -> Iterator[types.Record | types.Written | Error]:
        """Yields the result of each request, in order. Requires `zonemeta[grpc]`, and must not precede a fork.

        Takes `REQUESTS_PER_STREAM` requests at a time, which run concurrently and share one `timeout_s`.
        """
        from zonemeta.grpc_transport import GrpcTransport

        transport = self._grpc_transport = self._grpc_transport or GrpcTransport(*self._grpc_arguments)
        iterator = iter(requests)
        while group := list(itertools.islice(iterator, REQUESTS_PER_STREAM)):
            yield from self._execute_stream(transport, group)

    def create_upload(
        self, bucket: str, key: str, *, metadata: Mapping[str, str] | None = None, request_id: str | None = None
    ) -> types.UploadWritten:
        fields = {"metadata": metadata, "request_id": request_id}
        return self._execute_write("create_upload", types.UploadWritten, bucket=bucket, key=key, **fields)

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
    ) -> types.UploadWritten:
        part = {"part_number": part_number, "size": size, "checksum": checksum, "locations": locations}
        target = {"bucket": bucket, "key": key, "upload_id": upload_id, "request_id": request_id}
        return self._execute_write("put_part", types.UploadWritten, **target, **part)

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
    ) -> types.Written:
        references = [types.PartReference(part.part_number, part.checksum) for part in parts]
        fields = {"parts": references, "checksum": checksum}
        conditions = {"if_version": if_version, "if_revision": if_revision, "if_absent": if_absent}
        target = {"bucket": bucket, "key": key, "upload_id": upload_id, "request_id": request_id}
        return self._execute_write("complete_upload", types.Written, **target, **fields, **conditions)

    def abort_upload(
        self, bucket: str, key: str, upload_id: int, *, request_id: str | None = None
    ) -> types.UploadWritten:
        target = {"bucket": bucket, "key": key, "upload_id": upload_id, "request_id": request_id}
        return self._execute_write("abort_upload", types.UploadWritten, **target)

    def paginate_objects(self, bucket: str, **options: Unpack[ListingOptions]) -> Iterator[types.ObjectPage]:
        return self._paginate_listing("list_objects", types.ObjectPage, bucket=bucket, **options)

    def paginate_versions(
        self, bucket: str, *, include_content: bool = False, **options: Unpack[ListingOptions]
    ) -> Iterator[types.VersionPage]:
        fields = {"bucket": bucket, "include_content": include_content, **options}
        return self._paginate_listing("list_versions", types.VersionPage, **fields)

    def paginate_uploads(self, bucket: str, **options: Unpack[ListingOptions]) -> Iterator[types.UploadPage]:
        return self._paginate_listing("list_uploads", types.UploadPage, bucket=bucket, **options)

    def paginate_parts(
        self, bucket: str, key: str, upload_id: int, *, max_parts: int | None = None
    ) -> Iterator[types.PartPage]:
        fields = {"bucket": bucket, "key": key, "upload_id": upload_id, "max_parts": max_parts}
        while True:
            yield (page := self._execute_read("list_parts", types.PartPage, **fields))
            if not page.is_truncated:
                return
            fields["start_after_part_number"] = page.parts[-1].part_number

    def list_partitions(self, bucket: str | None = None, *, max_count: int) -> list[str]:
        """Returns up to `max_count` disjoint partitions that cover `bucket`, or all buckets."""
        result = self._execute_read("list_partitions", types.PartitionList, bucket=bucket, max_count=max_count)
        return result.partitions

    def scan_objects(
        self, partition: str, *, volume_ids: Sequence[int] | None = None, continuation_token: str | None = None
    ) -> Iterator[types.ScanPage]:
        fields = {"partition": partition, "volume_ids": volume_ids, "continuation_token": continuation_token}
        return self._paginate_listing("scan_objects", types.ScanPage, **fields)

    def find_volume_references(
        self, partition: str, volume_ids: Sequence[int], *, sealed_at: datetime, continuation_token: str | None = None
    ) -> Iterator[types.ScanPage]:
        """Also returns all unacknowledged garbage. Fails until the request IDs up to `sealed_at` have expired."""
        fields = {"volume_ids": volume_ids, "sealed_at": sealed_at, "continuation_token": continuation_token}
        return self._paginate_listing("find_volume_references", types.ScanPage, partition=partition, **fields)

    def paginate_garbage(
        self, bucket: str | None = None, *, partition: str | None = None, min_age_ms: int | None = None
    ) -> Iterator[types.GarbagePage]:
        """Takes either `bucket` or `partition`."""
        # A node of 0.3.0 refuses the field even if it is null.
        fields = {} if partition is None else {"partition": partition}
        return self._paginate_listing("list_garbage", types.GarbagePage, bucket=bucket, min_age_ms=min_age_ms, **fields)

    def acknowledge_garbage(self, bucket: str, garbage_ids: Iterable[str]) -> None:
        self._execute_idempotent_write("acknowledge_garbage", dict, bucket=bucket, garbage_ids=list(garbage_ids))

    def create_garbage_hold(self, name: str, *, duration_s: int, buckets: Sequence[str] = ()) -> types.GarbageHold:
        body = {"name": name, "duration_s": duration_s, "buckets": buckets}
        return self._execute_idempotent_write("create_garbage_hold", types.GarbageHold, **body)

    def renew_garbage_hold(self, hold_id: int, *, is_final: bool = False) -> types.GarbageHold:
        body = {"hold_id": hold_id, "is_final": is_final}
        return self._execute_idempotent_write("renew_garbage_hold", types.GarbageHold, **body)

    def release_garbage_hold(self, hold_id: int, *, accept_data_loss: bool) -> None:
        self._execute_idempotent_write("release_garbage_hold", dict, hold_id=hold_id, accept_data_loss=accept_data_loss)

    def list_garbage_holds(self) -> types.GarbageHolds:
        return self._execute_read("list_garbage_holds", types.GarbageHolds)

    def read_changes(
        self,
        partition: str,
        *,
        cursor: str | None = None,
        start_time: datetime | None = None,
        max_changes: int | None = None,
        wait_ms: int = 0,
    ) -> types.ChangePage:
        """Returns one page. `wait_ms` extends the timeout, and `start_time` needs a time zone."""
        start = {"cursor": cursor, "start_time": start_time}
        request = Request(
            {"partition": partition, **start, "max_changes": max_changes, "wait_ms": wait_ms}, is_write=False
        )
        return self._execute_request("read_changes", request, types.ChangePage, max(wait_ms, 0) / 1000)

    def paginate_changes(
        self,
        partition: str,
        *,
        cursor: str | None = None,
        start_time: datetime | None = None,
        max_changes: int | None = None,
        wait_ms: int = 1000,
    ) -> Iterator[types.ChangePage]:
        """Follows the cursors without end. An idle partition yields an empty page every `wait_ms`."""
        while True:
            page = self.read_changes(
                partition, cursor=cursor, start_time=start_time, max_changes=max_changes, wait_ms=wait_ms
            )
            cursor, start_time = page.cursor, None
            yield page

    def follow_changes(
        self, partition: str, *, cursor: str | None = None, start_time: datetime | None = None
    ) -> Iterator[types.Change]:
        """Yields each change of `paginate_changes`."""
        for page in self.paginate_changes(partition, cursor=cursor, start_time=start_time):
            yield from page.changes

    def get_status(self) -> types.ClusterStatus:
        return self._execute_read("get_status", types.ClusterStatus)

    def get_hot_keys(self) -> types.HotKeys:
        """Requires the administrator's role."""
        return self._execute_read("get_hot_keys", types.HotKeys)

    def _paginate_listing(self, operation: str, page_type: type[PageType], /, **body: Any) -> Iterator[PageType]:
        while True:
            yield (page := self._execute_read(operation, page_type, **body))
            if page.next_continuation_token is None:
                return
            body["continuation_token"] = page.next_continuation_token

    def _execute_read(self, operation: str, result_type: type[T], /, **body: Any) -> T:
        return self._execute_request(operation, Request(body, is_write=False), result_type)

    def _execute_write(self, operation: str, result_type: type[T], /, **body: Any) -> T:
        return self._execute_request(operation, _build_write(body), result_type)

    def _execute_idempotent_write(self, operation: str, result_type: type[T], /, **body: Any) -> T:
        return self._execute_request(operation, Request(body, is_write=True, is_idempotent=True), result_type)

    def _execute_request(self, operation: str, request: Request, result_type: type[T], wait_s: float = 0) -> T:
        # A write that cannot be repeated gets the whole timeout.
        max_attempt_s = self._attempt_timeout_s + wait_s if request.is_repeatable() else self._timeout_s

        def send_attempt(_: Sequence[Request], remaining_s: float) -> list[Any]:
            timeout_s = min(remaining_s, max_attempt_s)
            return [self._transport.send_request(operation, request.body, timeout_s, self._attempt_timeout_s)]

        repeat_requests([request], send_attempt, self._timeout_s + wait_s)
        if isinstance(request.result, Error):
            raise request.result
        return msgspec.convert(request.result, result_type)

    def _execute_batch(self, operation: str, requests: list[Request], result_type: type[T]) -> list[T | Error]:
        def send_attempt(unfinished: Sequence[Request], remaining_s: float) -> list[Any]:
            body = {"requests": [request.body for request in unfinished]}
            timeout_s = min(remaining_s, self._attempt_timeout_s)
            result = self._transport.send_request(operation, body, timeout_s, timeout_s)
            return [result] * len(unfinished) if isinstance(result, Error) else list(result)

        repeat_requests(requests, send_attempt, self._timeout_s)
        results = (request.result for request in requests)
        return [result if isinstance(result, Error) else msgspec.convert(result, result_type) for result in results]

    def _execute_stream(self, transport: "GrpcTransport", group: Sequence[msgspec.Struct]) -> Iterator[Any]:
        requests, operations = [], {}
        for item in group:
            body = msgspec.structs.asdict(item)
            requests.append(Request(body, is_write=False) if isinstance(item, types.Get) else _build_write(body))
            operations[id(requests[-1])] = STREAMED_OPERATIONS[type(item)]

        def send_attempt(unfinished: Sequence[Request], remaining_s: float) -> list[Any]:
            calls = [(operations[id(request)][0], request.body) for request in unfinished]
            return transport.send_requests(calls, min(remaining_s, self._attempt_timeout_s))

        repeat_requests(requests, send_attempt, self._timeout_s)
        for request in requests:
            result, result_type = request.result, operations[id(request)][1]
            yield result if isinstance(result, Error) else msgspec.convert(result, result_type)
