"""Calls the first node of a `conftest.Cluster` without a client, whose retries would hide errors."""

import contextlib
import http.client
import json
from typing import Any

from conftest import TIMEOUT_S, Cluster

Fields = dict[str, Any]


def build_put(bucket: str, key: str, **fields: Any) -> Fields:
    return {"bucket": bucket, "key": key, "size": 1, "checksum": "00", "locations": [], **fields}


def call_api(cluster: Cluster, operation: str, **fields: Any) -> Fields:
    with contextlib.closing(http.client.HTTPConnection(cluster.http_addresses[0], timeout=TIMEOUT_S)) as connection:
        try:
            connection.request("POST", f"/v1/{operation}", json.dumps(fields))
            return json.load(connection.getresponse())
        except (OSError, http.client.HTTPException) as error:
            return {"error": {"code": "connection_error", "message": repr(error)}}


def require_success(cluster: Cluster, operation: str, **fields: Any) -> Fields:
    response = call_api(cluster, operation, timeout_ms=30_000, **fields)
    assert "error" not in response
    return response


def run_batches(cluster: Cluster, operation: str, requests: list[Fields]) -> list[Fields]:
    batches = (requests[start : start + 1000] for start in range(0, len(requests), 1000))
    results = [result for batch in batches for result in require_success(cluster, operation, requests=batch)["results"]]
    assert [result for result in results if "error" in result] == []
    return results
