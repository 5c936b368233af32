"""Reads the metrics of a node or a proxy."""

import re

from client import RunError, encode_request, exchange_bytes


async def read_metric(http_address: str, name: str) -> dict[str, float]:
    """Returns the value of each series of `name` by its labels, such as `{class="catalog"}`."""
    status, body = await exchange_bytes(http_address, encode_request("/metrics", b"", "GET"))
    if not (series := re.findall(rf"^{name}(\{{.*\}})? (\S+)$", body.get("text", ""), re.MULTILINE)):
        raise RunError(f"/metrics of {http_address} returned {status} without {name}")
    return {labels: float(value) for labels, value in series}
