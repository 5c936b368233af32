"""Sends one attempt of a call on the stream of the current peer. Requires the extra `zonemeta[grpc]`."""

import asyncio
import os
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from zonemeta.call_stream import CallStream, StreamSettings
from zonemeta.failover import Failover
from zonemeta.fork_guard import call_openssl
from zonemeta.resolver import Peer
from zonemeta.transport import MAX_ATTEMPT_TIMEOUT_S, load_credentials

# Limits the rate of dials to a peer that refuses them.
MIN_DIAL_INTERVAL_S = 0.1


class AsyncTransport:
    def __init__(
        self, failover: Failover, credentials: str | os.PathLike[str] | None, response_margin_s: float
    ) -> None:
        self._failover = failover
        self._attempt_timeout_s = min(failover.attempt_timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        context = None if credentials is None else call_openssl(lambda: load_credentials(Path(credentials)))
        if context is not None:
            context.set_alpn_protocols(["h2"])
        self._settings = StreamSettings(context, failover.attempt_timeout_s, response_margin_s, failover)
        self._streams: dict[Peer, CallStream] = {}

    async def close(self) -> None:
        for stream in self._streams.values():
            stream.abort("the client is closed")
        await asyncio.gather(*self._settings.tasks, return_exceptions=True)

    async def send_request(self, operation: str, body: Mapping[str, Any], remaining_s: float) -> Any:
        """Returns a body or an `Error`."""
        now = time.monotonic()
        peer = self._failover.select_peer(now)
        stream = self._streams.get(peer)
        if stream is None or (stream.failure_reason and now - stream.opened_at >= MIN_DIAL_INTERVAL_S):
            self._close_unused_streams()
            stream = self._streams[peer] = CallStream(peer, self._settings)
        return await stream.start_call(operation, body, min(remaining_s, self._attempt_timeout_s))

    def _close_unused_streams(self) -> None:
        for peer, stream in list(self._streams.items()):
            if peer.is_removed() and stream.is_idle():
                self._streams.pop(peer).abort("the host no longer has this address")
