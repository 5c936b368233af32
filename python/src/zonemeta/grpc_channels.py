"""Opens gRPC channels, and interprets the end of a stream, for both clients."""

import json
import os
from pathlib import Path
from typing import Any

import grpc

from zonemeta.errors import Error, build_error

CHANNEL_OPTIONS = (
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.enable_http_proxy", 0),
    # A new channel shares no connection with an earlier one, and tries a name's addresses in another order.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.service_config", json.dumps({"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": True}}]})),
)


def load_channel_credentials(directory: str | os.PathLike[str] | None) -> grpc.ChannelCredentials | None:
    if directory is None:
        return None
    files = (Path(directory, name).read_bytes() for name in ("ca.pem", "key.pem", "certificate.pem"))
    return grpc.ssl_channel_credentials(*files)


def open_channel(api: Any, address: str, credentials: grpc.ChannelCredentials | None) -> Any:
    """`api` is `grpc` or `grpc.aio`."""
    if credentials is None:
        return api.insecure_channel(address, CHANNEL_OPTIONS)
    return api.secure_channel(address, credentials, CHANNEL_OPTIONS)


def convert_stream_error(address: str, error: Any) -> Error:
    """Returns the result of the calls without a response, on a stream that has ended with the `RpcError` `error`.

    `zonemeta-error-code` proves nothing here, because the library can report a status before it delivers the responses.
    """
    # A server of an earlier release has executed nothing.
    if error.code() == grpc.StatusCode.UNIMPLEMENTED:
        return build_error("retry_later", f"{address} lacks StreamCalls; upgrade it")
    return build_error("outcome_unknown", f"no valid response from {address}: {error.details()}")
