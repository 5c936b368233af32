"""Probes with malformed, oversized, truncated and slow HTTP requests."""

import asyncio
import contextlib
import json

from client import TRANSPORT_ERRORS, encode_request, open_connection, read_response
from probe import BUCKET, Prober

MAX_BODY_BYTES = 4 << 20
HEADER_TIMEOUT_S = 30


async def probe_malformed_requests(prober: Prober) -> None:
    bodies = (b"{", b"[]", b"null", b"{}{}", b"\xff", b"[" * 100_000, b'{"bucket": "abc"}')
    for body in (*bodies, b'{"bucket": "abc", "key": "a", "key": "b"}', b'["abc", "key"]'):
        data = encode_request("/v1/get_object", body)
        await prober.expect_bytes(f"body {body[:50]!r}", data, 400, "invalid_argument")
    request = encode_request("/v1/list_buckets", b"")
    for name, data, status, code in (
        ("empty body", request, 200, ""),
        ("unknown operation", encode_request("/v1/unknown", b"{}"), 400, "invalid_argument"),
        ("unknown path", encode_request("/v2/get_status", b"{}"), 404, "invalid_argument"),
        ("method GET", encode_request("/v1/get_status", b"", "GET"), 405, "invalid_argument"),
        ("foreign Host", request.replace(b"127.0.0.1", b"other.invalid"), 403, "permission_denied"),
        ("foreign Origin", request.replace(b"Host", b"Origin: http://other.invalid\r\nHost"), 403, "permission_denied"),
        ("4 MiB body", encode_request("/v1/list_buckets", b"{}".ljust(MAX_BODY_BYTES)), 200, ""),
        (
            "4 MiB + 1 body",
            encode_request("/v1/list_buckets", b"{}".ljust(MAX_BODY_BYTES + 1)),
            413,
            "invalid_argument",
        ),
    ):
        await prober.expect_bytes(name, data, status, code)
    metrics = await prober.expect_bytes("metrics", encode_request("/metrics", b"", "GET"), 200)
    prober.expect_equal("election metric", "zonemeta_elections_total" in metrics.get("text", ""), True)


async def probe_incomplete_body(prober: Prober) -> None:
    """The JSON is complete but the body is not, so the put must not execute."""
    body = json.dumps(prober.build_put("truncated")).encode()
    data = encode_request("/v1/put_object", body + b" ")[:-1]
    _, writer = await open_connection(prober.get_address())
    writer.write(data)
    writer.close()
    await prober.expect_bytes("stalled body", data, 400, "invalid_argument")
    await prober.expect_response("get_object", {"bucket": BUCKET, "key": "truncated"}, 404, "no_such_key")


async def probe_slow_upload(prober: Prober) -> None:
    """`timeout_ms` counts from the first bytes, so a put whose upload outlasts it is not executed."""
    data = encode_request("/v1/put_object", prober.encode_put("slow-upload", timeout_ms=500))
    reader, writer = await open_connection(prober.get_address())
    writer.write(data[:-1])
    await asyncio.sleep(1.5)
    writer.write(data[-1:])
    prober.expect_equal("status of a put that expired during its upload", (await read_response(reader))[0], 503)
    writer.close()
    await prober.expect_response("get_object", {"bucket": BUCKET, "key": "slow-upload"}, 404, "no_such_key")


async def probe_slow_headers(prober: Prober) -> None:
    reader, writer = await open_connection(prober.get_address())
    writer.write(b"POST /v1/get_status HTTP/1.1\r\nX-Slow: ")
    closure = asyncio.create_task(reader.read())
    for _ in range(HEADER_TIMEOUT_S + 5):
        if not (await asyncio.wait([closure], timeout=1))[0]:
            writer.write(b"x")
    prober.expect_equal("connection closed after the header timeout", closure.done(), True)
    writer.close()
    with contextlib.suppress(*TRANSPORT_ERRORS):
        await closure


async def probe_stalled_uploads(prober: Prober) -> None:
    """Beyond 64 MiB of incomplete bodies, small requests must still succeed."""
    data = encode_request("/v1/list_buckets", b"{}".ljust(MAX_BODY_BYTES))[:-1]
    addresses = [node.http_address for node in prober.cluster.nodes] * 20
    connections = [await open_connection(address) for address in addresses]
    for _, writer in connections:
        writer.write(data)
    await asyncio.sleep(1)
    for index in range(20):
        await prober.expect_round_trip(prober.build_put(f"during-uploads-{index}"))
    for _, writer in connections:
        writer.transport.abort()


async def probe_transport(prober: Prober) -> None:
    await probe_malformed_requests(prober)
    probes = (probe_incomplete_body, probe_slow_upload, probe_slow_headers, probe_stalled_uploads)
    await asyncio.gather(*(probe(prober) for probe in probes))
