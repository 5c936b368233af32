"""A client of HTTP/JSON and of gRPC's `StreamCalls` that never retries by itself and records every call."""

import asyncio
import contextlib
import json
import os
import random
import select
import ssl
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass, replace
from pathlib import Path

from history import (
    DEFAULT_TIMEOUT_MS,
    ERROR_STATUSES,
    NO_RESPONSE,
    NOT_SENT,
    OBJECT_WRITES,
    PROXY_ID,
    UPLOAD_WRITES,
    Call,
    Json,
    compact_record,
)

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]

# A response counts as dropped 3 s after the request's timeout_ms. The margin and the time until the request is
# sent are counted in timer ticks, so that a stall of this process's own event loop does not consume them.
MARGIN_TICK_S = 0.1
MARGIN_TICK_COUNT = 30
# Below the server's idle timeout, so that a request never races with an idle close.
MAX_IDLE_S = 10.0
# Per node. Hundreds of TLS handshakes at once stall this event loop beyond the server's handshake timeout.
MAX_HANDSHAKE_COUNT = 4
PROXY_CALL_FRACTION = 0.25
STREAMED_CALL_FRACTION = 0.3
STREAMED_OPERATIONS = {
    *OBJECT_WRITES,
    *UPLOAD_WRITES,
    *("get_object", "get_outcome", "relocate_object", "update_metadata"),
    *("list_objects", "list_versions", "list_uploads", "list_parts"),
}
TRANSPORT_ERRORS = (OSError, TimeoutError, asyncio.IncompleteReadError)


class RunError(Exception):
    """The cluster did not reach a state that the run requires."""


@dataclass
class ClientConfig:
    # The HTTP address of each node ID.
    addresses: dict[int, str]
    # Holds ca.pem, certificate.pem and key.pem. None selects plain HTTP.
    credentials_directory: Path | None = None
    definitive_timeout_s: float = 60.0
    # The HTTP address of a `zonemeta proxy`, which gets PROXY_CALL_FRACTION of the calls that name no node.
    proxy_address: str = ""
    # Sends STREAMED_CALL_FRACTION of the eligible calls over `StreamCalls`. Requires the gRPC packages.
    uses_streams: bool = False


def create_tls_context(ca_directory: Path, identity_directory: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=ca_directory / "ca.pem")
    if identity_directory:
        context.load_cert_chain(identity_directory / "certificate.pem", identity_directory / "key.pem")
    return context


def generate_request_id(bucket: str, key: str, offset_s: float = 0) -> str:
    """Returns a request ID whose UUIDv7 time is `offset_s` after the wall clock."""
    time_ms = int((time.time() + offset_s) * 1000)
    random_bits = int.from_bytes(os.urandom(10)) & ~(0xF << 76) & ~(0x3 << 62)
    value = time_ms << 80 | 0x7 << 76 | 0x2 << 62 | random_bits
    return f"{uuid.UUID(int=value)}:{bucket}/{key}"


def encode_request(path: str, body: bytes, method: str = "POST") -> bytes:
    head = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


async def read_response(reader: asyncio.StreamReader) -> tuple[int, dict[str, str], Json]:
    """Returns the status, headers and body. A body that is not JSON is under `text`."""
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
    fields = (line.partition(":") for line in lines if line)
    headers = {name.lower(): value.strip() for name, _, value in fields}
    content = await reader.readexactly(int(headers.get("content-length", 0)))
    is_json = headers.get("content-type", "").startswith("application/json")
    body = json.loads(content) if is_json else {"text": content.decode(errors="replace")}
    return int(status_line.split()[1]), headers, body


async def open_connection(address: str, tls: ssl.SSLContext | None = None) -> Connection:
    host, port = address.rsplit(":", 1)
    return await asyncio.open_connection(host.strip("[]"), int(port), ssl=tls)


def has_pending_input(writer: asyncio.StreamWriter) -> bool:
    """Asks the kernel, because a stalled event loop has not yet seen the close by a killed node."""
    poller = select.poll()
    poller.register(writer.get_extra_info("socket"), select.POLLIN)
    return bool(poller.poll(0))


async def exchange_bytes(
    address: str, data: bytes, timeout_s: float = 10, tls: ssl.SSLContext | None = None
) -> tuple[int, Json]:
    """Sends `data` on a new connection, without recording it."""
    try:
        async with asyncio.timeout(timeout_s):
            reader, writer = await open_connection(address, tls)
            try:
                writer.write(data)
                status, _, body = await read_response(reader)
            finally:
                writer.transport.abort()
    except TRANSPORT_ERRORS as error:
        return NO_RESPONSE, {"transport_error": repr(error)}
    return status, body


@contextlib.asynccontextmanager
async def limit_response_time(call: Call, timeout_s: float) -> AsyncIterator[None]:
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def handle_tick(remaining_count: int) -> None:
        nonlocal timer
        if remaining_count:
            timer = loop.call_later(MARGIN_TICK_S, handle_tick, remaining_count - 1)
        else:
            timeout.reschedule(loop.time())

    def wait_for_send(remaining_s: float) -> None:
        nonlocal timer
        if call.sent_s or remaining_s < MARGIN_TICK_S:
            timer = loop.call_at((call.sent_s or loop.time()) + remaining_s, handle_tick, MARGIN_TICK_COUNT)
        else:
            timer = loop.call_later(MARGIN_TICK_S, wait_for_send, remaining_s - MARGIN_TICK_S)

    async with asyncio.timeout(None) as timeout:
        wait_for_send(timeout_s)
        try:
            yield
        finally:
            timer.cancel()


class Client:
    """Calls the nodes of `config` and appends each call to `history_path`.

    With `is_compacting`, a call holds only a digest of its locations and metadata.
    """

    def __init__(self, config: ClientConfig, history_path: Path, seed: str, is_compacting: bool = True) -> None:
        self.config = config
        self.addresses = config.addresses
        credentials = config.credentials_directory
        self.tls = create_tls_context(credentials, credentials) if credentials else None
        self.compact_body = compact_record if is_compacting else dict
        self.random = random.Random(seed)
        self.history_file = history_path.open("w")
        self.pending_counts: Counter[int] = Counter()
        self.handshake_permits = {
            node_id: asyncio.Semaphore(MAX_HANDSHAKE_COUNT) for node_id in (*self.addresses, PROXY_ID)
        }
        self.idle: dict[int, list[tuple[float, Connection]]] = defaultdict(list)
        if config.uses_streams:
            from stream_calls import StreamTransport

            self.streams = StreamTransport(credentials)

    def close(self) -> None:
        self.history_file.close()
        for connections in self.idle.values():
            for _, (_, writer) in connections:
                writer.transport.abort()

    def choose_node(self) -> int:
        """Prefers responsive nodes, but a paused node still receives requests."""
        if self.config.proxy_address and self.random.random() < PROXY_CALL_FRACTION:
            return PROXY_ID
        weights = [(8 + count) ** -2 for count in (self.pending_counts[id_] for id_ in self.addresses)]
        return self.random.choices(list(self.addresses), weights)[0]

    async def acquire_connection(self, node_id: int) -> Connection:
        while self.idle[node_id]:
            released_s, (reader, writer) = self.idle[node_id].pop()
            is_closed = writer.is_closing() or has_pending_input(writer)
            if not is_closed and time.monotonic() - released_s < MAX_IDLE_S:
                return reader, writer
            writer.transport.abort()
        return await open_connection(self.get_address(node_id), self.tls)

    def get_address(self, node_id: int) -> str:
        return self.config.proxy_address if node_id == PROXY_ID else self.addresses[node_id]

    async def send_request(
        self, operation: str, request: Json, node_id: int | None = None, listing_id: str = ""
    ) -> Call:
        """Makes one attempt. Transport failures are returned as NOT_SENT or NO_RESPONSE."""
        call = Call(operation, self.compact_body(request), node_id or self.choose_node(), 0, 0, NOT_SENT)
        call.listing_id = listing_id
        try:
            await self.execute_call(call, request)
        finally:
            self.record_call(call)
        return call

    async def send_batch(self, operation: str, requests: list[Json], timeout_ms: int) -> None:
        """Sends `requests` as one batch, and records each as a call of `operation`."""
        batch = Call(f"batch_{operation}s", {}, self.choose_node(), 0, 0, NOT_SENT, batch_size=len(requests))
        await self.execute_call(batch, {"requests": requests, "timeout_ms": timeout_ms})
        results = batch.response["results"] if batch.status == 200 else [batch.response] * len(requests)
        for request, result in zip(requests, results, strict=True):
            call = replace(batch, operation=operation, request=self.compact_body(request), response=result)
            if batch.status == 200 and (code := call.get_error_code()):
                call.status, call.has_retry_after = ERROR_STATUSES.get(code, 500), True
            self.record_call(call)

    def record_call(self, call: Call) -> None:
        call.response = self.compact_body(call.response)
        self.history_file.write(call.encode_json() + "\n")

    async def execute_call(self, call: Call, request: Json) -> None:
        is_eligible = self.config.uses_streams and call.operation in STREAMED_OPERATIONS
        is_streamed = is_eligible and self.random.random() < STREAMED_CALL_FRACTION
        self.pending_counts[call.node_id] += 1
        try:
            async with contextlib.AsyncExitStack() as handshake_permit:
                if self.tls and not is_streamed:
                    await handshake_permit.enter_async_context(self.handshake_permits[call.node_id])
                call.start_s = time.monotonic()
                async with limit_response_time(call, request.get("timeout_ms", DEFAULT_TIMEOUT_MS) / 1000):
                    if is_streamed:
                        return await self.streams.exchange_call(self.get_address(call.node_id), call, request)
                    data = encode_request(f"/v1/{call.operation}", json.dumps(request).encode())
                    connection = await self.acquire_connection(call.node_id)
                    await handshake_permit.aclose()
                    await self.exchange_call(call, connection, data)
        except TRANSPORT_ERRORS as error:
            call.response = {"transport_error": repr(error)}
        finally:
            self.pending_counts[call.node_id] -= 1
            call.end_s = time.monotonic()

    async def exchange_call(self, call: Call, connection: Connection, data: bytes) -> None:
        reader, writer = connection
        call.status = NO_RESPONSE
        is_reusable = False
        try:
            writer.write(data)
            call.sent_s = time.monotonic()
            call.status, headers, call.response = await read_response(reader)
            call.has_retry_after = "retry-after" in headers
            is_reusable = headers.get("connection") != "close"
        finally:
            if is_reusable:
                self.idle[call.node_id].append((time.monotonic(), (reader, writer)))
            else:
                writer.transport.abort()

    async def retry_until_definitive(
        self, operation: str, request: Json, node_ids: list[int] | None = None, listing_id: str = ""
    ) -> Call:
        timeout_s = self.config.definitive_timeout_s
        deadline_s = time.monotonic() + timeout_s
        while True:
            node_id = self.random.choice(node_ids) if node_ids else None
            call = await self.send_request(operation, request, node_id, listing_id)
            if call.is_definitive():
                return call
            if time.monotonic() > deadline_s:
                raise RunError(f"no definitive response in {timeout_s} s: {call.encode_json()}")
            await asyncio.sleep(0.05)

    async def list_entries(self, operation: str, request: Json, name: str) -> list[Json]:
        """Follows the continuation tokens, and returns the lists `name` of all pages."""
        entries = []
        while True:
            page = (await self.retry_until_definitive(operation, request)).response
            entries += page.get(name, [])
            if not (token := page.get("next_continuation_token")):
                return entries
            request = request | {"continuation_token": token}
