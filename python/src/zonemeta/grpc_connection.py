"""One streaming gRPC call at a time, on an HTTP/2 connection of asyncio.

`grpc.aio` passes each message through another thread. This sends and receives many messages per system call.
"""

import asyncio
import struct
from collections.abc import Iterable
from urllib.parse import unquote

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.settings import SettingCodes

# Whether the message is compressed, and its size.
MESSAGE_HEADER = struct.Struct(">?I")
RECEIVE_WINDOW_BYTES = 16 << 20
READ_BYTES = 64 << 10
# Far above the largest record.
MAX_MESSAGE_BYTES = 64 << 20


class GrpcConnection:
    """Only `receive_messages` reads, so a task must wait in it while another sends. Failures are `OSError` or `H2Error`."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, authority: str) -> None:
        self._reader, self._writer, self._authority = reader, writer, authority
        self._http = H2Connection(H2Configuration(client_side=True))
        self._http.initiate_connection()
        self._http.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: RECEIVE_WINDOW_BYTES})
        self._http.increment_flow_control_window(RECEIVE_WINDOW_BYTES)
        self._window_update = asyncio.Event()
        self._stream_id, self._input = 0, bytearray()
        self.is_accepted = False
        # Why the call has ended, once it has.
        self.end_reason: str | None = None

    def close(self) -> None:
        self._writer.transport.abort()

    def start_call(self, path: str) -> None:
        self._stream_id, self.is_accepted, self.end_reason = self._http.get_next_available_stream_id(), False, None
        scheme = "http" if self._writer.get_extra_info("sslcontext") is None else "https"
        headers = {":method": "POST", ":scheme": scheme, ":path": path, ":authority": self._authority}
        self._http.send_headers(
            self._stream_id, [*headers.items(), ("content-type", "application/grpc"), ("te", "trailers")]
        )
        self._write_frames()

    async def send_messages(self, messages: Iterable[bytes], is_last: bool = False) -> None:
        data = memoryview(b"".join([MESSAGE_HEADER.pack(False, len(message)) + message for message in messages]))
        while data:
            size = min(self._http.local_flow_control_window(self._stream_id), self._http.max_outbound_frame_size)
            if size <= 0:
                self._write_frames()
                self._window_update.clear()
                await self._window_update.wait()
                continue
            self._http.send_data(self._stream_id, bytes(data[:size]), end_stream=is_last and len(data) <= size)
            data = data[size:]
        self._write_frames()
        await self._writer.drain()

    async def receive_messages(self) -> list[bytes]:
        """Returns after one read, and so possibly without a message."""
        if self.end_reason is not None:
            raise ConnectionError(self.end_reason)
        if not (data := await self._reader.read(READ_BYTES)):
            raise ConnectionError("the server has closed the connection")
        for event in self._http.receive_data(data):
            self._handle_event(event)
        self._write_frames()
        return self._split_messages()

    def _write_frames(self) -> None:
        if data := self._http.data_to_send():
            self._writer.write(data)

    def _handle_event(self, event: events.Event) -> None:
        if isinstance(event, events.WindowUpdated | events.RemoteSettingsChanged):
            self._window_update.set()
        elif isinstance(event, events.ConnectionTerminated):
            self.end_reason = self.end_reason or "the server has sent GOAWAY"
        elif getattr(event, "stream_id", None) != self._stream_id or self.end_reason is not None:
            return
        elif isinstance(event, events.DataReceived):
            self._input += event.data
            self._http.acknowledge_received_data(event.flow_controlled_length, self._stream_id)
        elif isinstance(event, events.ResponseReceived | events.TrailersReceived):
            headers = {name.decode("latin-1"): value.decode("latin-1") for name, value in event.headers}
            if (status := headers.get("grpc-status")) == "12":
                self.end_reason = "the server lacks StreamCalls; upgrade it"
            elif status is not None:
                self.end_reason = f"the call has ended with status {status}: {unquote(headers.get('grpc-message', ''))}"
            elif headers.get(":status") != "200" or not headers.get("content-type", "").startswith("application/grpc"):
                self.end_reason = f"the response has the headers {headers}; expected those of gRPC"
            else:
                self.is_accepted = True
        elif isinstance(event, events.StreamEnded | events.StreamReset):
            self.end_reason = "the call has ended without a status"

    def _split_messages(self) -> list[bytes]:
        messages, start, data = [], 0, self._input
        while len(data) - start >= MESSAGE_HEADER.size:
            is_compressed, size = MESSAGE_HEADER.unpack_from(data, start)
            if is_compressed or size > MAX_MESSAGE_BYTES:
                raise ConnectionError(
                    f"a message is compressed, or has {size} bytes; expected at most {MAX_MESSAGE_BYTES}"
                )
            if (end := start + MESSAGE_HEADER.size + size) > len(data):
                break
            messages.append(bytes(data[end - size : end]))
            start = end
        del data[:start]
        return messages
