"""The synchronous client."""

import functools
import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, Self, TypeVar

import msgspec

from zonemeta import types
from zonemeta.base_client import BaseClient
from zonemeta.calls import Call, Listing, build_write_request, convert_body
from zonemeta.errors import Error
from zonemeta.retry import Request, repeat_requests

if TYPE_CHECKING:
    from zonemeta.grpc_transport import GrpcTransport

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


def build_streamed_request(item: msgspec.Struct) -> tuple[Request, type]:
    body = msgspec.structs.asdict(item)
    return Request(body, is_write=False) if isinstance(item, types.Get) else build_write_request(body), type(item)


class Client(BaseClient):
    """Safe across threads and forks.

    `endpoints` are the HTTP addresses of any nodes, and `pool_size` is the connections kept to each IP address.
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
        super().__init__(endpoints, credentials, timeout_s, attempt_timeout_s, pool_size)
        self._grpc_arguments = (self._failover, credentials, self._response_margin_s)
        self._grpc_transport: GrpcTransport | None = None

    def close(self) -> None:
        self._failover.close()
        if (transport := self._grpc_transport) is not None:
            self._grpc_transport = None
            transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def stream_requests(
        self, requests: Iterable[types.Get | types.Put | types.Delete | types.Relocate | types.UpdateMetadata]
    ) -> Iterator[types.Record | types.Written | Error]:
        """Yields the result of each request, in order. Requires `zonemeta[grpc]`, and must not precede a fork.

        Takes `REQUESTS_PER_STREAM` requests at a time, which run concurrently and share one `timeout_s`.
        """
        from zonemeta.grpc_transport import GrpcTransport

        self._transport.check_open()
        transport = self._grpc_transport = self._grpc_transport or GrpcTransport(*self._grpc_arguments)
        # The iterable may change a request after it has yielded it.
        iterator = map(build_streamed_request, requests)
        while group := list(itertools.islice(iterator, REQUESTS_PER_STREAM)):
            yield from self._execute_stream(transport, group)

    def _execute_call(self, call: Call[T]) -> T:
        self._transport.check_open()
        repeat_requests(call.requests, functools.partial(self._send_http_attempt, call), self._timeout_s + call.wait_s)
        return call.get_result()

    def _iterate_listing(self, listing: Listing[T]) -> Iterator[T]:
        call: Call[Any] | None = listing.first_call
        while call is not None:
            page = self._execute_call(call)
            call = listing.build_next_call(page)
            yield from listing.get_items(page)

    def _execute_stream(self, transport: "GrpcTransport", group: Sequence[tuple[Request, type]]) -> Iterator[Any]:
        requests = [request for request, _ in group]
        operations = {id(request): STREAMED_OPERATIONS[request_type] for request, request_type in group}

        def send_attempt(unfinished: Sequence[Request], remaining_s: float) -> list[Any]:
            calls = [(operations[id(request)][0], request.body) for request in unfinished]
            return transport.send_requests(calls, min(remaining_s, self._attempt_timeout_s))

        repeat_requests(requests, send_attempt, self._timeout_s)
        for request in requests:
            yield convert_body(request.result, operations[id(request)][1])
