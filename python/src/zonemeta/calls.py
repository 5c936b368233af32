"""Describes an operation without I/O, so that `Client` and `AsyncClient` can both execute it."""

import functools
import os
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar, overload

import msgspec

from zonemeta import types
from zonemeta.errors import Error
from zonemeta.retry import Request

if TYPE_CHECKING:
    from zonemeta.async_client import AsyncClient
    from zonemeta.client import Client

P = ParamSpec("P")
T = TypeVar("T")
U = TypeVar("U")
T_co = TypeVar("T_co", covariant=True)
PageType = TypeVar("PageType", bound=types.Page)


@dataclass
class Call(Generic[T]):
    operation: str
    requests: list[Request]
    # Takes the final body or `Error` of each request.
    convert_results: Callable[[list[Any]], T]
    is_batch: bool = False
    # How long the node may hold the request. It extends each timeout.
    wait_s: float = 0
    # Multiplies `attempt_timeout_s` for the next HTTP attempt.
    attempt_timeout_factor: int = 1

    def get_result(self) -> T:
        return self.convert_results([request.result for request in self.requests])

    def map_result(self, convert: Callable[[T], U]) -> "Call[U]":
        def convert_results(results: list[Any]) -> U:
            return convert(self.convert_results(results))

        return Call(self.operation, self.requests, convert_results, self.is_batch, self.wait_s)

    def discard_result(self) -> "Call[None]":
        return self.map_result(lambda _: None)


@dataclass
class Listing(Generic[T]):
    """A series of calls, each of which returns a page."""

    first_call: Call[Any]
    # Returns None after the last page.
    build_next_call: Callable[[Any], Call[Any] | None]
    get_items: Callable[[Any], Iterable[T]] = lambda page: [page]


class CallMethod(Protocol[P, T_co]):
    @overload
    def __get__(self, client: "Client", owner: Any, /) -> Callable[P, T_co]: ...
    @overload
    def __get__(self, client: "AsyncClient", owner: Any, /) -> Callable[P, Coroutine[Any, Any, T_co]]: ...


class ListingMethod(Protocol[P, T_co]):
    @overload
    def __get__(self, client: "Client", owner: Any, /) -> Callable[P, Iterator[T_co]]: ...
    @overload
    def __get__(self, client: "AsyncClient", owner: Any, /) -> Callable[P, AsyncIterator[T_co]]: ...


def define_call(build: Callable[Concatenate[Any, P], Call[T]]) -> CallMethod[P, T]:
    """Makes a method that returns the call's result in `Client`, and a coroutine in `AsyncClient`."""

    def execute_call(client: Any, /, *arguments: P.args, **keywords: P.kwargs) -> Any:
        return client._execute_call(build(client, *arguments, **keywords))

    method: Any = functools.update_wrapper(execute_call, build)
    return method  # type: ignore[no-any-return]


def define_listing(build: Callable[Concatenate[Any, P], Listing[T]]) -> ListingMethod[P, T]:
    """Makes a method that returns an iterator in `Client`, and an asynchronous one in `AsyncClient`."""

    def iterate_listing(client: Any, /, *arguments: P.args, **keywords: P.kwargs) -> Any:
        return client._iterate_listing(build(client, *arguments, **keywords))

    method: Any = functools.update_wrapper(iterate_listing, build)
    return method  # type: ignore[no-any-return]


def generate_request_id(bucket: str, key: str) -> str:
    """Returns an ID for one write of `key`: a UUIDv7, then the path."""
    data = bytearray((time.time_ns() // 1_000_000).to_bytes(6) + os.urandom(10))
    data[6] = 0x70 | data[6] & 0x0F
    data[8] = 0x80 | data[8] & 0x3F
    digits = data.hex()
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}:{bucket}/{key}"


def build_write_request(body: dict[str, Any]) -> Request:
    if body.get("request_id") is None:
        body["request_id"] = generate_request_id(body["bucket"], body["key"])
    request = Request(body, is_write=True)
    # A node rejects a field that its release lacks, even a null one.
    request.body = {name: value for name, value in request.body.items() if value is not None}
    return request


def convert_body(result: Any, result_type: type[T]) -> T | Error:
    return result if isinstance(result, Error) else msgspec.convert(result, result_type)


def build_call(operation: str, request: Request, result_type: type[T], wait_s: float = 0) -> Call[T]:
    def convert_results(results: list[Any]) -> T:
        if isinstance(results[0], Error):
            raise results[0]
        return msgspec.convert(results[0], result_type)

    return Call(operation, [request], convert_results, wait_s=wait_s)


def build_read(operation: str, result_type: type[T], /, **body: Any) -> Call[T]:
    return build_call(operation, Request(body, is_write=False), result_type)


def build_write(operation: str, result_type: type[T], /, **body: Any) -> Call[T]:
    return build_call(operation, build_write_request(body), result_type)


def build_idempotent_write(operation: str, result_type: type[T], /, **body: Any) -> Call[T]:
    return build_call(operation, Request(body, is_write=True, is_idempotent=True), result_type)


def build_batch(operation: str, requests: list[Request], result_type: type[T]) -> Call[list[T | Error]]:
    return Call(
        operation, requests, lambda results: [convert_body(body, result_type) for body in results], is_batch=True
    )


def build_listing(operation: str, page_type: type[PageType], /, **body: Any) -> Listing[PageType]:
    first_call = build_read(operation, page_type, **body)
    body = first_call.requests[0].body

    def build_next_call(page: PageType) -> Call[PageType] | None:
        token = page.next_continuation_token
        return None if token is None else build_read(operation, page_type, **{**body, "continuation_token": token})

    return Listing(first_call, build_next_call)
