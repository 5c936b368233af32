"""Sends one attempt of an operation to one node, over HTTP."""

import functools
import ssl
import threading
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from zonemeta.connection_pool import ConnectError
from zonemeta.errors import build_error
from zonemeta.failover import Failover
from zonemeta.resolver import Peer
from zonemeta.responses import decode_response

# A node refuses a higher `timeout_ms`.
MAX_ATTEMPT_TIMEOUT_S = 600
# A long attempt ends if its connection acknowledges nothing for this multiple of `attempt_timeout_s`.
KEEPALIVE_TIMEOUT_RATIO = 1.5


def load_credentials(directory: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    return context


class AttemptCancelled(OSError):
    """The caller has left, or closed the client."""


class Transport:
    def __init__(self, failover: Failover, response_margin_s: float) -> None:
        self._failover, self._response_margin_s = failover, response_margin_s

    def check_open(self) -> None:
        if self._failover.is_closed:
            raise ValueError("the client is closed")

    def send_request(
        self,
        operation: str,
        body: Mapping[str, object],
        timeout_s: float,
        is_repeatable: bool,
        cancellation: threading.Event | None,
    ) -> Any:
        """Returns the result of `decode_response`. A lost or invalid response is `outcome_unknown`."""
        if self._failover.is_closed:
            return build_error("invalid_argument", "the client is closed")
        sent_at, has_response = time.monotonic(), False
        peer = self._failover.select_peer(sent_at)
        timeout_s = min(timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        data = msgspec.json.encode({**body, "timeout_ms": max(round(timeout_s * 1000), 1)})
        try:
            response = self._failover.get_pool(peer).post_request(
                f"/v1/{operation}",
                data,
                timeout_s + self._response_margin_s,
                self._failover.attempt_timeout_s,
                functools.partial(self._check_attempt, peer, sent_at, timeout_s, is_repeatable, cancellation),
            )
            result = decode_response(body, response.status, response.body)
            has_response = True
        except AttemptCancelled as error:
            return build_error("outcome_unknown", f"no response from {peer}: {error}")
        except ConnectError as error:
            result = build_error("retry_later", f"cannot connect to {peer}: {error}")
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            result = build_error("outcome_unknown", f"no valid response from {peer}: {error}")
        results = result if isinstance(result, list) else [result]
        self._failover.record_attempt(peer, sent_at, timeout_s, results, has_response)
        return result

    def _check_attempt(
        self, peer: Peer, sent_at: float, timeout_s: float, is_repeatable: bool, cancellation: threading.Event | None
    ) -> float | None:
        """An `AttemptCheck`."""
        is_long = timeout_s > self._failover.attempt_timeout_s
        is_cancelled = (cancellation is not None and cancellation.is_set()) or (is_long and self._failover.is_closed)
        if is_long or is_cancelled:
            self._failover.monitor_peer(peer, time.monotonic())
        if is_repeatable and is_cancelled:
            raise AttemptCancelled("the call is cancelled, or the client is closed")
        if is_repeatable and peer.replaced_at > sent_at:
            raise OSError("it has failed a health check")
        # A health check uses another connection, which a load balancer may route to another server.
        return KEEPALIVE_TIMEOUT_RATIO * self._failover.attempt_timeout_s if is_long and is_repeatable else None
