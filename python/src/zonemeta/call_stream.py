"""One connection and its `StreamCalls` stream, which the tasks of an event loop share."""

import asyncio
import itertools
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import grpc

from zonemeta.errors import Error, OutcomeUnknown, build_error
from zonemeta.grpc_channels import convert_stream_error, open_channel
from zonemeta.stream_codec import (
    DECODE_ERRORS,
    METHOD_PATH,
    REFLECTION_PATH,
    SCHEMA_REQUESTS,
    StreamCodec,
    decode_result,
)

# Outlasts a call, so that a slow name server does not fail every dial.
CONNECT_TIMEOUT_S = 20


@dataclass
class StreamSettings:
    """What the streams of one client share."""

    credentials: grpc.ChannelCredentials | None
    attempt_timeout_s: float
    response_margin_s: float
    codec: StreamCodec | None = None
    tasks: set[asyncio.Task[None]] = field(default_factory=set)


@dataclass(slots=True)
class PendingCall:
    operation: str
    body: Mapping[str, Any]
    # When the node must answer.
    deadline: float
    result: asyncio.Future[Any]
    timer: asyncio.TimerHandle
    is_sent: bool = False


class CallStream:
    """After its first failure, it executes no further call."""

    def __init__(self, address: str, settings: StreamSettings) -> None:
        self.failure: Error | None = None
        self.opened_at = time.monotonic()
        self._address, self._settings, self._loop = address, settings, asyncio.get_running_loop()
        self._is_connected = False
        self._call_ids = itertools.count()
        # A cancelled call stays until its response or its timer, so that it can reveal a silent endpoint.
        self._calls: dict[int, PendingCall] = {}
        self._unsent_ids: asyncio.Queue[int] = asyncio.Queue()
        # Since when a call has waited without any response arriving.
        self._silent_since = self.opened_at
        self._task = self._loop.create_task(self._run_stream())
        settings.tasks.add(self._task)
        self._task.add_done_callback(settings.tasks.discard)

    def start_call(self, operation: str, body: Mapping[str, Any], timeout_s: float) -> asyncio.Future[Any]:
        """The future gets a body or an `Error` within `timeout_s` and the response margin."""
        call_id, result, now = next(self._call_ids), self._loop.create_future(), time.monotonic()
        timer = self._loop.call_later(timeout_s + self._settings.response_margin_s, self._expire_call, call_id)
        if not self._calls:
            self._silent_since = now
        self._calls[call_id] = PendingCall(operation, body, now + timeout_s, result, timer)
        if self.failure is None:
            self._unsent_ids.put_nowait(call_id)
        else:
            self._fail_call(call_id, self.failure)
        return result

    def abort(self, failure: Error) -> None:
        """`failure` is the result of the calls that were sent."""
        if self.failure is None:
            self._fail_stream(failure)
            self._task.cancel()

    def _fail_stream(self, failure: Error) -> None:
        self.failure = self.failure or failure
        for call_id in list(self._calls):
            self._fail_call(call_id, self.failure)

    def _fail_call(self, call_id: int, failure: Error) -> None:
        is_unsent = isinstance(failure, OutcomeUnknown) and not self._calls[call_id].is_sent
        # Each call raises an exception of its own, with its own traceback.
        self._finish_call(call_id, build_error("retry_later" if is_unsent else failure.code, failure.message))

    def _finish_call(self, call_id: int, result: Any) -> None:
        call = self._calls.pop(call_id)
        call.timer.cancel()
        if not call.result.done():
            call.result.set_result(result)

    def _expire_call(self, call_id: int) -> None:
        failure, now = build_error("outcome_unknown", f"no response from {self._address}: timed out"), time.monotonic()
        self._fail_call(call_id, failure)
        # The other calls then fail over at once, and the next connection can use another address of the name.
        if self._is_connected and now - self._silent_since >= self._settings.attempt_timeout_s / 2:
            self.abort(failure)

    async def _run_stream(self) -> None:
        reason, channel = "the stream has ended", None
        try:
            channel = open_channel(grpc.aio, self._address, self._settings.credentials)
            codec = await self._connect_channel(channel)
            self._is_connected, self._silent_since = True, time.monotonic()
            stream = channel.stream_stream(METHOD_PATH)()
            sender = self._loop.create_task(self._send_requests(stream, codec))
            try:
                while (data := await stream.read()) is not grpc.aio.EOF:
                    self._handle_response(codec.parse_response(data))
            finally:
                sender.cancel()
        except grpc.RpcError as error:
            self._fail_stream(convert_stream_error(self._address, error))
        except DECODE_ERRORS as error:
            reason = repr(error)
        finally:
            self._fail_stream(build_error("outcome_unknown", f"no valid response from {self._address}: {reason}"))
            if channel is not None:
                await channel.close()

    async def _connect_channel(self, channel: Any) -> StreamCodec:
        """Returns once the server has answered, so that a call to an unreachable one counts as unsent."""
        requests = SCHEMA_REQUESTS if self._settings.codec is None else SCHEMA_REQUESTS[:1]
        stream = channel.stream_stream(REFLECTION_PATH)(iter(requests), timeout=CONNECT_TIMEOUT_S)
        responses = [data async for data in stream]
        self._settings.codec = self._settings.codec or StreamCodec(responses)
        return self._settings.codec

    async def _send_requests(self, stream: Any, codec: StreamCodec) -> None:
        while True:
            call = self._calls.get(call_id := await self._unsent_ids.get())
            if call is None:
                continue
            if call.result.cancelled():
                self._finish_call(call_id, None)
                continue
            message = codec.encode_request(call_id, call.operation, call.body, call.deadline - time.monotonic())
            if isinstance(message, Error):
                self._finish_call(call_id, message)
                continue
            call.is_sent = True
            try:
                await stream.write(message)
            except (grpc.RpcError, asyncio.InvalidStateError):
                # The reader gets the stream's status, after the responses that precede it.
                return

    def _handle_response(self, response: Any) -> None:
        if (call := self._calls.get(response.call_id)) is not None:
            self._finish_call(response.call_id, decode_result(response, call.operation, call.body))
        self._silent_since = time.monotonic()
