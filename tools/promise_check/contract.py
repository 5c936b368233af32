"""Probes of the HTTP API's semantics and limits on a cluster without faults."""

import asyncio
import itertools
import signal
import time

from check_listings import get_entry_name
from check_memory import check_released_memory
from client import RunError, generate_request_id
from cluster import Cluster, wait_until
from contract_objects import OBJECT_PROBES
from contract_operations import OPERATION_PROBES
from contract_security import probe_local_security
from contract_transport import probe_transport
from contract_uploads import UPLOAD_AND_IMPORT_PROBES
from disk_damage import empty_directory
from history import Json, Violation
from probe import BUCKET, Prober

ODD_KEYS = [
    *("\0", "\0\0", "a\0", "a\0b", "a\1", "/", "//", "a", "a/", "a//b", "a/../b", ".", "..", " "),
    *("a:b/c:d", "%2F", "\r\nX: y", '"\\', "\x7f", "\u00e9", "e\u0301", "\ud7ff", "\ue000"),
    *("\uffff", "\U00010000", "\U0010ffff", "\U0010ffffa", "\U0010ffff" * 256, "k" * 1024),
    *("\0" * 1024, "a" * 1023 + "/"),
]
SHORT_RETENTION_S = 3


async def probe_buckets(prober: Prober) -> None:
    for name, stripe_count in (("abc", 1), ("a" * 63, 1024), ("a.b-c", 3)):
        bucket = {"bucket": name}
        await prober.expect_response("create_bucket", bucket | {"stripe_count": stripe_count})
        await prober.expect_response("create_bucket", bucket, 409, "bucket_exists")
        put = prober.build_put("k", bucket=name, request_id=generate_request_id(name, "k"))
        written = await prober.expect_response("put_object", put)
        await prober.expect_response("delete_bucket", bucket, 409, "bucket_not_empty")
        deleted = await prober.expect_response("delete_object", bucket | {"key": "k"})
        fenced = prober.build_put("k", bucket=name, request_id=generate_request_id(name, "k"))
        await prober.expect_outcome(fenced["request_id"], "not_committed")
        await prober.expect_response("delete_bucket", bucket)
        await prober.expect_response("delete_bucket", bucket, 404, "no_such_bucket")
        await prober.expect_response("list_objects", bucket, 404, "no_such_bucket")
        await prober.expect_response("locate_key", bucket | {"key": "k"}, 404, "no_such_bucket")
        await prober.expect_response("put_object", prober.build_put("k", **bucket), 404, "no_such_bucket")
        await prober.expect_outcome(put["request_id"], "committed")
        await prober.expect_response("put_object", fenced, 409, "request_aborted")
        unused_id = {"request_id": generate_request_id(name, "k")}
        await prober.expect_response("get_outcome", unused_id, 404, "no_such_bucket")
        await prober.expect_response("create_bucket", bucket)
        await prober.expect_response("put_object", fenced | unused_id, 409, "request_aborted")
        await prober.expect_response("put_object", fenced, 409, "request_aborted")
        prober.expect_equal("replay", await prober.expect_response("put_object", put), written)
        prober.expect_equal("a recreated bucket's keys", await prober.list_names(bucket), [])
        rewritten = await prober.expect_response("put_object", prober.build_put("k", **bucket))
        versions = [response.get("version", 0) for response in (written, deleted, rewritten)]
        prober.expect_equal("versions across bucket recreation", versions, sorted(set(versions)))
    for name in ("", "ab", "a" * 64, "ABC", "a_b", "-ab", "ab.", "a..b", "a-.b", "a.-b", "1.2.3.4", "a/b", "ab\0"):
        await prober.expect_invalid("create_bucket", {"bucket": name}, "bucket")
    for count in (0, 1025, -1, 2**32 + 1):
        request = {"bucket": "stripes", "stripe_count": count}
        await prober.expect_invalid("create_bucket", request, "stripe_count", str(count))
    await prober.expect_invalid("create_bucket", {"bucket": "abcd", "versioning": "yes"}, "versioning")
    buckets = (await prober.expect_response("list_buckets", {})).get("buckets", [])
    expected_names = {"abc", "a" * 63, "a.b-c", BUCKET}
    prober.expect_equal("list_buckets", {bucket["name"] for bucket in buckets}, expected_names)


async def probe_listings(prober: Prober) -> None:
    for key in ODD_KEYS:
        await prober.expect_round_trip(prober.build_put(key))
    for prefix, delimiter, start_after, max_keys in itertools.product(
        ("", "a", "\0", "\U0010ffff", "k" * 1024),
        ("", "/", "\0", "\U0010ffff", "//", "a"),
        ("", "a", "a/", "a\0", "\U0010ffff"),
        (1, 1000),
    ):
        request = {"bucket": BUCKET, "prefix": prefix, "delimiter": delimiter}
        request_page: Json = {**request, "start_after": start_after, "max_keys": max_keys}
        entries = (get_entry_name(request_page, key) for key in ODD_KEYS)
        expected = sorted({entry[0] for entry in entries if entry})
        prober.expect_equal(f"listing {request_page}", await prober.list_names(request_page), expected)
    bucket: Json = {"bucket": BUCKET}
    page = await prober.expect_response("list_objects", bucket | {"max_keys": 0})
    prober.expect_equal("max_keys=0", page, {"objects": [], "common_prefixes": []})
    await prober.expect_response("list_objects", {"bucket": "absent", "max_keys": 0}, 404, "no_such_bucket")
    await prober.expect_invalid("list_objects", bucket | {"max_keys": 1001}, "max_keys", "1001", "1000")
    await prober.expect_invalid("list_objects", bucket | {"max_keys": -1}, "max_keys", "-1")
    for token in ("!", "zz" * 5000):
        await prober.expect_invalid("list_objects", bucket | {"continuation_token": token}, "continuation_token")


async def probe_record_limits(prober: Prober) -> None:
    largest = 2**53 - 1
    location = {"volume_id": 1, "blob_id": "ab" * 64, "offset": largest, "length": largest}
    await prober.expect_round_trip(prober.build_put("smallest", size=0, locations=[], metadata={"": ""}))
    content = {"checksum": "cd" * 64, "metadata": {"k": "\0" * 8191}, "size": largest}
    await prober.expect_round_trip(prober.build_put("k" * 1024, locations=[location] * 10_000, **content))
    invalid_fields: list[tuple[Json, tuple[str, ...]]] = [
        ({"key": ""}, ("key",)),
        ({"key": "k" * 1025}, ("key", "1025", "1024")),
        ({"key": "\u00e9" * 513}, ("key", "1026", "1024")),
        ({"key": "k" * 3_000_000}, ("key",)),
        ({"key": "\ud800"}, ()),
        ({"checksum": "ab" * 65}, ("checksum", "65", "64")),
        *(({"checksum": value}, ("checksum",)) for value in ("abc", "zz", "+1", 5, "z" * 100_000)),
        *(({"size": value}, ("size",)) for value in (-1, 2**53, 2**64, 1.5, "1", "x" * 100_000, None)),
        ({"metadata": {"k": "v" * 8192}}, ("metadata", "8193", "8192")),
        ({"metadata": {"k": 1}}, ("metadata",)),
        ({"locations": [location] * 10_001}, ("locations", "10000")),
        ({"locations": [location | {"blob_id": "ab" * 65}]}, ("blob_id", "65", "64")),
        ({"locations": [location | {"offset": 2**53}]}, ("offset",)),
        ({"locations": [location | {"extra": 1}]}, ("extra",)),
        ({"extra": 1}, ("extra",)),
        ({"x" * 100_000: 1}, ()),
        ({"if_version": 1, "if_absent": True}, ("if_version", "if_absent")),
        *(({"timeout_ms": value}, ("timeout_ms", str(value))) for value in (0, -1, 600_001)),
    ]
    for fields, terms in invalid_fields:
        await prober.expect_invalid("put_object", prober.build_put("invalid") | fields, *terms)
    await prober.expect_response("get_object", {"bucket": BUCKET, "key": "invalid"}, 404, "no_such_key")
    await prober.expect_response("put_object", prober.build_put("null", if_version=None, timeout_ms=600_000))
    await prober.expect_response("put_object", prober.build_put("null", if_absent=False))


async def probe_request_ids(prober: Prober) -> None:
    def build_put(offset_s: float = 0, **changes: object) -> Json:
        return prober.build_put("id", request_id=generate_request_id(BUCKET, "id", offset_s), **changes)

    failed = build_put(if_version=0)
    await prober.expect_response("put_object", failed, 412, "precondition_failed")
    await prober.expect_outcome(failed["request_id"], "not_committed")
    await prober.expect_response("put_object", failed, 412, "precondition_failed")
    for offset_s in (-3500, 0, 280):
        put = build_put(offset_s)
        await prober.expect_response("put_object", put)
        # Checked while the record is current, and again after it was superseded.
        for _ in range(2):
            changes: list[Json] = [{"size": 1}, {"metadata": {}}, {"locations": []}, {"if_absent": True}]
            for change in changes:
                await prober.expect_invalid("put_object", put | change, "request")
            delete = {name: put[name] for name in ("bucket", "key", "request_id")}
            await prober.expect_invalid("delete_object", delete, "request")
            await prober.expect_response("put_object", build_put())
    await prober.expect_response("put_object", build_put(-3700), 409, "request_expired")
    await prober.expect_outcome(build_put(-3700)["request_id"], "expired")
    await prober.expect_invalid("put_object", build_put() | {"key": "other"}, "request_id")
    valid_id = generate_request_id(BUCKET, "id")
    for request_id in (
        *("", "x", valid_id[:36], valid_id[:-3], valid_id[:-2], valid_id[:14] + "4" + valid_id[15:]),
        *("\u00e9" * 40, build_put(320)["request_id"], "ffffffff-ffff" + valid_id[13:]),
    ):
        await prober.expect_invalid("put_object", build_put() | {"request_id": request_id}, "request")
        await prober.expect_invalid("get_outcome", {"request_id": request_id}, "request")


async def probe_expiry(prober: Prober) -> None:
    """An outcome goes from committed to expired, and a replay never applies again."""
    await prober.cluster.restart_with_setting("outcome_retention_s", SHORT_RETENTION_S)
    start_s = time.monotonic()
    put = prober.build_put("expiry", request_id=generate_request_id(BUCKET, "expiry"))
    await prober.expect_response("put_object", put)
    await prober.expect_response("delete_object", {"bucket": BUCKET, "key": "expiry"})
    outcome = "committed"
    while outcome == "committed" and time.monotonic() < start_s + 90:
        await asyncio.sleep(0.2)
        body = await prober.expect_response("get_outcome", {"request_id": put["request_id"]})
        outcome = body.get("outcome", "")
    prober.expect_equal("outcome after the retention period", outcome, "expired")
    prober.expect_equal("retained long enough", time.monotonic() > start_s + SHORT_RETENTION_S, True)
    await prober.expect_response("put_object", put, 409, "request_expired")
    await prober.expect_response("get_object", {"bucket": BUCKET, "key": "expiry"}, 404, "no_such_key")


async def probe_quorum_recovery(prober: Prober) -> None:
    """`admin recover` keeps the survivor's records, and later versions are higher."""
    cluster = prober.cluster
    buckets = [{"bucket": name} for name in (BUCKET, "splits")]
    expected = [await prober.list_entries("list_objects", bucket, "objects") for bucket in buckets]
    await cluster.run_admin_command("verify")
    lost_nodes = [node for node in cluster.nodes if node.zone != "c"]
    for node in lost_nodes:
        node.send_signal(signal.SIGKILL)
    for node in lost_nodes:
        node.has_exited(30_000)
        empty_directory(node.data_directory)
        cluster.restart_node(node)
    await asyncio.sleep(2)
    request = {"bucket": BUCKET, "key": "a", "timeout_ms": 1000}
    await prober.expect_response("get_object", request, 503, "retry_later")
    for _ in range(2):
        await cluster.run_admin_command("recover", "--accept-data-loss")
    for node in cluster.nodes:
        await wait_until(node.is_ready, 120, f"node {node.id} is ready")
    for bucket, objects in zip(buckets, expected, strict=True):
        prober.expect_equal("recovered objects", await prober.list_entries("list_objects", bucket, "objects"), objects)
        written = await prober.expect_response("put_object", prober.build_put(objects[0]["key"], **bucket))
        prober.expect_equal("version increases after recovery", written.get("version", 0) > objects[0]["version"], True)
    await cluster.run_admin_command("verify")


async def probe_contract(cluster: Cluster) -> tuple[list[Violation], Json]:
    prober = Prober(cluster)
    await prober.expect_response("create_bucket", {"bucket": BUCKET})
    probes = (probe_buckets, probe_listings, probe_record_limits, probe_request_ids, *OBJECT_PROBES)
    try:
        for probe in (*probes, *UPLOAD_AND_IMPORT_PROBES, probe_transport):
            await probe(prober)
        prober.violations += await check_released_memory([node.http_address for node in cluster.nodes])
        prober.expect_equal("exited nodes", [node.id for node in cluster.nodes if node.has_exited()], [])
        for probe in (*OPERATION_PROBES, probe_expiry, probe_quorum_recovery, probe_local_security):
            await probe(prober)
    except RunError as error:
        prober.violations.append(Violation("recovery", str(error)))
    return prober.violations, {"probe_count": prober.probe_count}
