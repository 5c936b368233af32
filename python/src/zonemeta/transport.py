"""Sends one attempt of an operation to one node."""

import os
import random
import ssl
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from zonemeta.connection_pool import ConnectError, ConnectionPool
from zonemeta.errors import OutcomeUnknown, RetryLater, build_error
from zonemeta.responses import decode_response

# A node refuses a higher `timeout_ms`.
MAX_ATTEMPT_TIMEOUT_S = 600


class Transport:
    """Keeps to one node, chosen at random, until an attempt on it fails."""

    def __init__(
        self,
        endpoints: Sequence[str],
        credentials: str | os.PathLike[str] | None,
        pool_size: int,
        response_margin_s: float,
    ) -> None:
        if isinstance(endpoints, str) or not endpoints or any("/" in endpoint for endpoint in endpoints):
            raise ValueError(f"endpoints is {endpoints!r}; expected a list of HOST:PORT")
        context = None
        if credentials is not None:
            directory = Path(credentials)
            context = ssl.create_default_context(cafile=directory / "ca.pem")
            context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        self._pools = [ConnectionPool(endpoint, context, pool_size) for endpoint in endpoints]
        random.shuffle(self._pools)
        self._index = 0
        self._response_margin_s = response_margin_s

    def close(self) -> None:
        for pool in self._pools:
            pool.close()

    def send_request(
        self, operation: str, body: Mapping[str, object], timeout_s: float, connect_timeout_s: float
    ) -> Any:
        """Returns the result of `decode_response`. A lost or invalid response is `outcome_unknown`."""
        index = self._index
        pool = self._pools[index]
        timeout_s = min(timeout_s, MAX_ATTEMPT_TIMEOUT_S)
        data = msgspec.json.encode({**body, "timeout_ms": max(round(timeout_s * 1000), 1)})
        try:
            response = pool.post_request(
                f"/v1/{operation}", data, timeout_s + self._response_margin_s, connect_timeout_s
            )
            result = decode_response(body, response.status, response.body)
        except ConnectError as error:
            result = build_error("retry_later", f"cannot connect to {pool.endpoint}: {error}")
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            result = build_error("outcome_unknown", f"no valid response from {pool.endpoint}: {error}")
        results = result if isinstance(result, list) else [result]
        if any(isinstance(result, RetryLater | OutcomeUnknown) for result in results):
            self._index = (index + 1) % len(self._pools)
        return result
