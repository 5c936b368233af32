"""Sends one attempt of many requests on a gRPC stream. Requires the extra `zonemeta[grpc]`."""

import os
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

import grpc

from zonemeta.errors import Error, build_error
from zonemeta.failover import Failover
from zonemeta.resolver import Peer
from zonemeta.stream_codec import (
    DECODE_ERRORS,
    METHOD_PATH,
    REFLECTION_PATH,
    SCHEMA_REQUESTS,
    StreamCodec,
    decode_result,
)
from zonemeta.transport import MAX_ATTEMPT_TIMEOUT_S

CHANNEL_OPTIONS = (
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
)
TLS_NAME_OPTION = "grpc.ssl_target_name_override"


def fetch_codec(channel: grpc.Channel, timeout_s: float) -> StreamCodec:
    method: Any = channel.stream_stream(REFLECTION_PATH)
    return StreamCodec(method(iter(SCHEMA_REQUESTS), timeout=timeout_s))


class GrpcTransport:
    def __init__(
        self, failover: Failover, credentials: str | os.PathLike[str] | None, response_margin_s: float
    ) -> None:
        self._credentials = None
        if credentials is not None:
            files = (Path(credentials, name).read_bytes() for name in ("ca.pem", "key.pem", "certificate.pem"))
            self._credentials = grpc.ssl_channel_credentials(*files)
        self._failover = failover
        self._channels: dict[Peer, grpc.Channel] = {}
        # The network may have lost the connections to these, so their next attempt gets a new channel.
        self._silent_peers: set[Peer] = set()
        self._response_margin_s = response_margin_s
        self._codec: StreamCodec | None = None

    def close(self) -> None:
        for channel in self._channels.values():
            channel.close()

    def send_requests(self, calls: Sequence[tuple[str, Mapping[str, Any]]], timeout_s: float) -> list[Any]:
        """Takes operation names and bodies. Returns a body or an `Error` for each."""
        if self._failover.is_closed:
            return [build_error("invalid_argument", "the client is closed") for _ in calls]
        sent_at, timeout_s = time.monotonic(), min(timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        peer, deadline = self._failover.select_peer(sent_at), sent_at + timeout_s
        results: dict[int, Any] = {}
        try:
            channel = self._get_channel(peer, timeout_s)
            self._codec = self._codec or fetch_codec(channel, deadline - time.monotonic())
        # A channel that another thread has closed raises ValueError.
        except (OSError, ValueError, grpc.RpcError, *DECODE_ERRORS) as error:
            failure = build_error("retry_later", f"cannot fetch StreamCalls from {peer}: {error}")
        else:
            failure = self._run_stream(peer, channel, self._codec, calls, deadline - time.monotonic(), results)
        all_results = [results.get(call_id, failure) for call_id in range(len(calls))]
        # The results of requests that could not be encoded say nothing about the peer.
        peer_results = [result for result in all_results if getattr(result, "code", None) != "invalid_argument"]
        if peer_results:
            has_response = any(result is not failure for result in peer_results)
            if not has_response and time.monotonic() >= deadline:
                self._silent_peers.add(peer)
            self._failover.record_attempt(peer, sent_at, timeout_s, peer_results, has_response)
        return all_results

    def _get_channel(self, peer: Peer, timeout_s: float) -> grpc.Channel:
        # A channel may dial at any attempt.
        ip, port = peer.resolve_address(timeout_s)
        if (channel := self._channels.get(peer)) is None or peer in self._silent_peers:
            self._silent_peers = {
                other for other in self._silent_peers.copy() if other is not peer and not other.is_removed()
            }
            # The certificate must have the endpoint's host, not the address.
            names = ("grpc.default_authority", peer.resolver.endpoint), (TLS_NAME_OPTION, peer.resolver.host)
            target = f"[{quote(ip, ':')}]:{port}" if ":" in ip else f"{ip}:{port}"
            if self._credentials is None:
                channel = grpc.insecure_channel(target, CHANNEL_OPTIONS + names)
            else:
                channel = grpc.secure_channel(target, self._credentials, CHANNEL_OPTIONS + names)
            # A replaced channel, or that of a removed peer, closes when the last thread releases it.
            kept = {other: value for other, value in self._channels.items() if not other.is_removed()}
            self._channels = kept | {peer: channel}
        return channel

    def _run_stream(
        self,
        peer: Peer,
        channel: grpc.Channel,
        codec: StreamCodec,
        calls: Sequence[tuple[str, Mapping[str, Any]]],
        timeout_s: float,
        results: dict[int, Any],
    ) -> Error:
        """Fills `results`, and returns the error of the calls that have none."""
        messages = []
        for call_id, (operation, body) in enumerate(calls):
            if isinstance(message := codec.encode_request(call_id, operation, body, timeout_s), Error):
                results[call_id] = message
            else:
                messages.append(message)
        try:
            method: Any = channel.stream_stream(METHOD_PATH)
            stream = method(iter(messages), timeout=timeout_s + self._response_margin_s)
        except ValueError as error:
            return build_error("retry_later", f"cannot send to {peer}: {error}")
        reason = "the stream has ended"
        try:
            for response in map(codec.parse_response, stream):
                results[response.call_id] = decode_result(response, *calls[response.call_id])
        except grpc.RpcError as error:
            # A server of an earlier release has executed nothing.
            if stream.code() == grpc.StatusCode.UNIMPLEMENTED:
                return build_error("retry_later", f"{peer} lacks StreamCalls; upgrade it")
            reason = str(error)
        except DECODE_ERRORS as error:
            reason = str(error)
        finally:
            stream.cancel()
        return build_error("outcome_unknown", f"no valid response from {peer}: {reason}")
