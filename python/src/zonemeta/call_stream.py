"""One connection and its `StreamCalls` stream, which the tasks of an event loop share."""

import asyncio
import contextlib
import itertools
import ssl
import time
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from h2.exceptions import H2Error

from zonemeta.errors import Error, build_error
from zonemeta.failover import Failover
from zonemeta.grpc_connection import GrpcConnection
from zonemeta.resolver import Address, Peer
from zonemeta.stream_codec import (
    DECODE_ERRORS,
    METHOD_PATH,
    REFLECTION_PATH,
    SCHEMA_REQUESTS,
    StreamCodec,
    decode_result,
)

# The server starts on the first requests of a burst while the client encodes the others.
MAX_WRITE_BYTES = 16 << 10
LOOKUP_POLL_INTERVAL_S = 0.002
# A header that cannot be encoded raises UnicodeError.
STREAM_ERRORS = (OSError, UnicodeError, H2Error, *DECODE_ERRORS)


async def fetch_codec(connection: GrpcConnection) -> StreamCodec:
    connection.start_call(REFLECTION_PATH)
    await connection.send_messages(SCHEMA_REQUESTS, is_last=True)
    responses: list[bytes] = []
    while len(responses) < len(SCHEMA_REQUESTS) or connection.end_reason is None:
        responses += await connection.receive_messages()
    return StreamCodec(responses)


async def resolve_address(peer: Peer, timeout_s: float) -> Address:
    """Like `Peer.resolve_address`. It polls, because the application may keep the loop's default executor busy."""
    lookup, wait_s = peer.start_dial_lookup(timeout_s)
    deadline = time.monotonic() + wait_s
    while lookup is not None and not lookup.has_ended.is_set() and time.monotonic() < deadline:
        await asyncio.sleep(LOOKUP_POLL_INTERVAL_S)
    return peer.get_dial_address(lookup)


@dataclass
class StreamSettings:
    """What the streams of one client share."""

    tls_context: ssl.SSLContext | None
    attempt_timeout_s: float
    response_margin_s: float
    failover: Failover
    codec: StreamCodec | None = None
    tasks: set[asyncio.Task[None]] = field(default_factory=set)


@dataclass(slots=True)
class PendingCall:
    operation: str
    body: Mapping[str, Any]
    started_at: float
    # The node must answer this long after `started_at`.
    timeout_s: float
    result: asyncio.Future[Any]
    timer: asyncio.TimerHandle
    is_sent: bool = False


class CallStream:
    """After its first failure, it executes no further call."""

    def __init__(self, peer: Peer, settings: StreamSettings) -> None:
        self.failure_reason: str | None = None
        self.opened_at = time.monotonic()
        self._peer, self._settings, self._loop = peer, settings, asyncio.get_running_loop()
        self._is_connected = False
        self._call_ids = itertools.count()
        # A cancelled call stays until its response or its timer, so that it can reveal a failed peer.
        self._calls: dict[int, PendingCall] = {}
        self._unsent_ids: deque[int] = deque()
        self._has_unsent_calls = asyncio.Event()
        # Since when a call has waited without any response arriving.
        self._silent_since = self.opened_at
        # Whether a call has expired since the latest response. The silence then outlasts that call.
        self._has_expired_call = False
        self._task = self._loop.create_task(self._run_stream())
        settings.tasks.add(self._task)
        self._task.add_done_callback(settings.tasks.discard)

    def start_call(self, operation: str, body: Mapping[str, Any], timeout_s: float) -> asyncio.Future[Any]:
        """The future gets a body or an `Error` within `timeout_s` and the response margin."""
        call_id, result, now = next(self._call_ids), self._loop.create_future(), time.monotonic()
        timer = self._loop.call_later(timeout_s + self._settings.response_margin_s, self._expire_call, call_id)
        if not self._calls and not self._has_expired_call:
            self._silent_since = now
        self._calls[call_id] = PendingCall(operation, body, now, timeout_s, result, timer)
        if self.failure_reason is None:
            self._unsent_ids.append(call_id)
            self._has_unsent_calls.set()
        else:
            self._fail_call(call_id, self.failure_reason)
        return result

    def is_idle(self) -> bool:
        return not self._calls

    def abort(self, reason: str) -> None:
        if self.failure_reason is None:
            self._fail_stream(reason)
            self._task.cancel()

    def _fail_stream(self, reason: str) -> None:
        self.failure_reason = self.failure_reason or reason
        for call_id in list(self._calls):
            self._fail_call(call_id, self.failure_reason)

    def _fail_call(self, call_id: int, reason: str) -> None:
        if self._calls[call_id].is_sent:
            error = build_error("outcome_unknown", f"no valid response from {self._peer}: {reason}")
        else:
            error = build_error("retry_later", f"cannot send to {self._peer}: {reason}")
        self._finish_attempt(call_id, error, has_response=False)

    def _finish_attempt(self, call_id: int, result: Any, has_response: bool) -> None:
        call = self._calls[call_id]
        self._finish_call(call_id, result)
        self._settings.failover.record_attempt(self._peer, call.started_at, call.timeout_s, [result], has_response)

    def _finish_call(self, call_id: int, result: Any) -> None:
        call = self._calls.pop(call_id)
        call.timer.cancel()
        if not call.result.done():
            call.result.set_result(result)

    def _expire_call(self, call_id: int) -> None:
        self._has_expired_call |= self._calls[call_id].is_sent
        self._fail_call(call_id, "timed out")
        # The other calls then fail over at once.
        if self._is_connected and time.monotonic() - self._silent_since >= self._settings.attempt_timeout_s / 2:
            self.abort("timed out")

    async def _run_stream(self) -> None:
        reason = "the stream was cancelled"
        try:
            connection, codec = await self._connect_peer()
            self._is_connected, self._silent_since = True, time.monotonic()
            sender = self._loop.create_task(self._send_requests(connection, codec))
            try:
                while True:
                    for data in await connection.receive_messages():
                        self._handle_response(codec.parse_response(data))
            finally:
                sender.cancel()
                connection.close()
        except STREAM_ERRORS as error:
            reason = repr(error)
        finally:
            self._fail_stream(reason)

    async def _connect_peer(self) -> tuple[GrpcConnection, StreamCodec]:
        """Returns once the server has accepted the stream, so that a call to an unreachable one counts as unsent."""
        context, resolver = self._settings.tls_context, self._peer.resolver
        ip, port = await resolve_address(self._peer, self._settings.attempt_timeout_s)
        with contextlib.ExitStack() as cleanup:
            async with asyncio.timeout(self._settings.attempt_timeout_s):
                host_name = None if context is None else resolver.host
                reader, writer = await asyncio.open_connection(ip, port, ssl=context, server_hostname=host_name)
                connection = GrpcConnection(reader, writer, resolver.endpoint)
                cleanup.callback(connection.close)
                codec = self._settings.codec = self._settings.codec or await fetch_codec(connection)
                connection.start_call(METHOD_PATH)
                while not connection.is_accepted:
                    await connection.receive_messages()
            cleanup.pop_all()
        return connection, codec

    async def _send_requests(self, connection: GrpcConnection, codec: StreamCodec) -> None:
        # After a failure, the reader still handles the responses that precede it.
        with contextlib.suppress(OSError, H2Error):
            while True:
                await self._has_unsent_calls.wait()
                await connection.send_messages(self._take_messages(codec))
                await asyncio.sleep(0)

    def _take_messages(self, codec: StreamCodec) -> list[bytes]:
        messages, size_bytes, now = [], 0, time.monotonic()
        while self._unsent_ids and size_bytes < MAX_WRITE_BYTES:
            if (call := self._calls.get(call_id := self._unsent_ids.popleft())) is None:
                continue
            remaining_s = call.started_at + call.timeout_s - now
            if call.result.cancelled():
                self._finish_call(call_id, None)
            elif isinstance(message := codec.encode_request(call_id, call.operation, call.body, remaining_s), Error):
                self._finish_call(call_id, message)
            else:
                call.is_sent, size_bytes = True, size_bytes + len(message)
                messages.append(message)
        if not self._unsent_ids:
            self._has_unsent_calls.clear()
        return messages

    def _handle_response(self, response: Any) -> None:
        if (call := self._calls.get(response.call_id)) is not None:
            self._finish_attempt(
                response.call_id, decode_result(response, call.operation, call.body), has_response=True
            )
        self._silent_since, self._has_expired_call = time.monotonic(), False
