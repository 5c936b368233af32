"""Sends one attempt of many requests on a gRPC stream. Requires the extra `zonemeta[grpc]`."""

import os
import random
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import grpc

from zonemeta.endpoint_selector import EndpointSelector
from zonemeta.errors import Error, OutcomeUnknown, RetryLater, build_error
from zonemeta.stream_codec import (
    DECODE_ERRORS,
    METHOD_PATH,
    REFLECTION_PATH,
    SCHEMA_REQUESTS,
    StreamCodec,
    decode_result,
)
from zonemeta.transport import MAX_ATTEMPT_TIMEOUT_S

CHANNEL_OPTIONS = (("grpc.max_reconnect_backoff_ms", 1000), ("grpc.enable_http_proxy", 0))


class StreamEndpoint:
    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None) -> None:
        self.address = address
        if credentials is None:
            self.channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        else:
            self.channel = grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)

    def fetch_codec(self, timeout_s: float) -> StreamCodec:
        method: Any = self.channel.stream_stream(REFLECTION_PATH)
        return StreamCodec(method(iter(SCHEMA_REQUESTS), timeout=timeout_s))


class GrpcTransport:
    def __init__(
        self, endpoints: Sequence[str], credentials: str | os.PathLike[str] | None, response_margin_s: float
    ) -> None:
        channel_credentials = None
        if credentials is not None:
            files = (Path(credentials, name).read_bytes() for name in ("ca.pem", "key.pem", "certificate.pem"))
            channel_credentials = grpc.ssl_channel_credentials(*files)
        self._endpoints = [StreamEndpoint(address, channel_credentials) for address in endpoints]
        random.shuffle(self._endpoints)
        self._selector = EndpointSelector(len(endpoints))
        self._response_margin_s = response_margin_s
        self._codec: StreamCodec | None = None

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.channel.close()

    def send_requests(self, calls: Sequence[tuple[str, Mapping[str, Any]]], timeout_s: float) -> list[Any]:
        """Takes operation names and bodies. Returns a body or an `Error` for each."""
        index, sent_at = self._selector.index, time.monotonic()
        endpoint, timeout_s = self._endpoints[index], min(timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        results: dict[int, Any] = {}
        try:
            self._codec = self._codec or endpoint.fetch_codec(timeout_s)
        except (grpc.RpcError, *DECODE_ERRORS) as error:
            failure = build_error("retry_later", f"cannot fetch StreamCalls from {endpoint.address}: {error}")
        else:
            remaining_s = timeout_s - (time.monotonic() - sent_at)
            failure = self._run_stream(endpoint, self._codec, calls, remaining_s, results)
        now = time.monotonic()
        served_count = sum(not isinstance(result, RetryLater | OutcomeUnknown) for result in results.values())
        if served_count > 0:
            self._selector.record_service(index, now)
        elif not results or now - sent_at >= timeout_s / 2:
            self._selector.record_unresponsive(index, sent_at, now)
        if served_count < len(calls):
            self._selector.leave_endpoint(index, now)
        return [results.get(call_id, failure) for call_id in range(len(calls))]

    def _run_stream(
        self,
        endpoint: StreamEndpoint,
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
        method: Any = endpoint.channel.stream_stream(METHOD_PATH)
        stream, reason = method(iter(messages), timeout=timeout_s + self._response_margin_s), "the stream has ended"
        try:
            for response in map(codec.parse_response, stream):
                results[response.call_id] = decode_result(response, *calls[response.call_id])
        except grpc.RpcError as error:
            # A server of an earlier release has executed nothing.
            if stream.code() == grpc.StatusCode.UNIMPLEMENTED:
                return build_error("retry_later", f"{endpoint.address} lacks StreamCalls; upgrade it")
            reason = str(error)
        except DECODE_ERRORS as error:
            reason = str(error)
        finally:
            stream.cancel()
        return build_error("outcome_unknown", f"no valid response from {endpoint.address}: {reason}")
