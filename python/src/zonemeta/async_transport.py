"""Sends one attempt of a call on the stream of the current peer. Requires the extra `zonemeta[grpc]`."""

import asyncio
import os
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from zonemeta.call_stream import CallStream, StreamSettings
from zonemeta.endpoint_selector import EndpointSelector
from zonemeta.errors import OutcomeUnknown, RetryLater
from zonemeta.fork_guard import call_openssl
from zonemeta.resolver import Peer
from zonemeta.transport import MAX_ATTEMPT_TIMEOUT_S, load_credentials

# Limits the rate of dials to a peer that refuses them.
MIN_DIAL_INTERVAL_S = 0.1


class AsyncTransport:
    def __init__(
        self,
        endpoints: Sequence[str],
        credentials: str | os.PathLike[str] | None,
        attempt_timeout_s: float,
        response_margin_s: float,
    ) -> None:
        self._selector = EndpointSelector(endpoints, credentials is not None)
        self._attempt_timeout_s = min(attempt_timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        context = None if credentials is None else call_openssl(lambda: load_credentials(Path(credentials)))
        if context is not None:
            context.set_alpn_protocols(["h2"])
        self._settings = StreamSettings(context, attempt_timeout_s, response_margin_s)
        self._streams: dict[Peer, CallStream] = {}

    async def close(self) -> None:
        for stream in self._streams.values():
            stream.abort("the client is closed")
        await asyncio.gather(*self._settings.tasks, return_exceptions=True)

    async def send_request(self, operation: str, body: Mapping[str, Any], remaining_s: float) -> Any:
        """Returns a body or an `Error`."""
        sent_at, timeout_s = time.monotonic(), min(remaining_s, self._attempt_timeout_s)
        peer = self._selector.select_peer(sent_at)
        stream = self._streams.get(peer)
        if stream is None or (stream.failure_reason and sent_at - stream.opened_at >= MIN_DIAL_INTERVAL_S):
            self._close_unused_streams()
            stream = self._streams[peer] = CallStream(peer, self._settings)
        result, now = await stream.start_call(operation, body, timeout_s), time.monotonic()
        if not isinstance(result, RetryLater | OutcomeUnknown):
            self._selector.record_service(peer, now)
            return result
        # A node that is cut off answers only near the end of `timeout_s`.
        if stream.failure_reason or now - sent_at >= timeout_s / 2:
            self._selector.record_unresponsive(peer, sent_at, now)
        self._selector.leave_peer(peer, now)
        return result

    def _close_unused_streams(self) -> None:
        for peer, stream in list(self._streams.items()):
            if peer.is_removed() and stream.is_idle():
                self._streams.pop(peer).abort("the host no longer has this address")
