"""Probes of versions, relocation, garbage, splits, batches, status and the command line."""

import json

from client import encode_request, generate_request_id
from history import Json
from probe import Prober

NO_SUCH_KEY = (404, "no_such_key")
PRECONDITION_FAILED = (412, "precondition_failed")


async def list_garbage_blobs(prober: Prober, bucket: str) -> tuple[list[str], list[str]]:
    """Returns the garbage IDs and the sorted blob IDs."""
    entries = await prober.list_entries("list_garbage", {"bucket": bucket, "min_age_ms": 0}, "entries")
    blob_ids = sorted(location["blob_id"] for entry in entries for location in entry["locations"])
    return [entry["garbage_id"] for entry in entries], blob_ids


def build_locations(*blob_ids: str) -> list[Json]:
    return [{"volume_id": 1, "blob_id": blob_id} for blob_id in blob_ids]


async def probe_versions(prober: Prober) -> None:
    bucket = {"bucket": "versions"}
    target = bucket | {"key": "d/k"}
    await prober.expect_response("create_bucket", bucket | {"versioning": True})
    writes = [("put_object", prober.build_put("d/k", **bucket))] * 2 + [("delete_object", target)]
    first, second, marker = [(await prober.expect_response(*write)).get("version") for write in writes]
    for max_keys in (1, 1000):
        entries = await prober.list_entries("list_versions", bucket | {"max_keys": max_keys}, "versions")
        actual = [(e["key"], e["version"], e["is_latest"], e["is_delete_marker"]) for e in entries]
        expected = [("d/k", marker, True, True), ("d/k", second, False, False), ("d/k", first, False, False)]
        prober.expect_equal("versions", actual, expected)
    for fields, prefixes in (({"max_keys": 0}, []), ({"delimiter": "/"}, ["d/"]), ({"start_after": "d/k"}, [])):
        page = await prober.expect_response("list_versions", bucket | fields)
        prober.expect_equal(f"list_versions {fields}", page, {"versions": [], "common_prefixes": prefixes})
    await prober.expect_invalid("list_versions", bucket | {"max_keys": 1001}, "max_keys", "1001", "1000")
    prober.expect_equal("objects behind a marker", await prober.list_names(bucket | {"delimiter": "/"}), [])
    for selector in ({}, {"version": marker}, {"version": 0}):
        await prober.expect_response("get_object", target | selector, *NO_SUCH_KEY)
    await prober.expect_response("delete_object", target | {"if_version": marker}, *PRECONDITION_FAILED)
    await prober.expect_response("delete_bucket", bucket, 409, "bucket_not_empty")
    prober.expect_equal("garbage of retained versions", await list_garbage_blobs(prober, "versions"), ([], []))
    for removed, current in ((marker, second), (second, first)):
        await prober.expect_response("delete_object", target | {"version": removed})
        record = await prober.expect_response("get_object", target)
        prober.expect_equal("version after deleting the latest", record.get("version"), current)
    await prober.expect_response("delete_object", target | {"version": first})
    await prober.expect_response("delete_bucket", bucket)


async def probe_relocation_and_garbage(prober: Prober) -> None:
    bucket = {"bucket": "garbage"}
    target = bucket | {"key": "k"}
    await prober.expect_response("create_bucket", bucket)
    await prober.expect_response("put_object", prober.build_put("k", **bucket, locations=build_locations("01", "02")))
    before = await prober.expect_response("get_object", target)
    locations = build_locations("02", "03")
    relocation = target | {"if_revision": before.get("revision"), "locations": locations}
    identity = {"request_id": generate_request_id("garbage", "k")}
    relocated = await prober.expect_response("relocate_object", relocation | identity)
    prober.expect_equal("replay", await prober.expect_response("relocate_object", relocation | identity), relocated)
    await prober.expect_invalid("relocate_object", relocation | identity | {"locations": []}, "request")
    await prober.expect_response("relocate_object", relocation, *PRECONDITION_FAILED)
    await prober.expect_response("relocate_object", relocation | {"key": "absent"}, *PRECONDITION_FAILED)
    await prober.expect_invalid("relocate_object", target | {"locations": locations}, "if_revision")
    after = before | {"revision": relocated.get("revision"), "locations": locations}
    prober.expect_equal("relocated record", await prober.expect_response("get_object", target), after)
    outcome = await prober.expect_outcome(identity["request_id"], "committed")
    prober.expect_equal("revision in the outcome", outcome.get("revision"), after["revision"])
    prober.expect_equal("garbage in the grace period", await prober.list_entries("list_garbage", bucket, "entries"), [])
    prober.expect_equal("garbage of a relocation", (await list_garbage_blobs(prober, "garbage"))[1], ["01"])
    await prober.expect_response("delete_object", target)
    await prober.expect_response("delete_bucket", bucket)
    garbage_ids, blob_ids = await list_garbage_blobs(prober, "garbage")
    prober.expect_equal("garbage of a deleted bucket", blob_ids, ["01", "02", "03"])
    for ids in ([], garbage_ids, garbage_ids):
        await prober.expect_response("acknowledge_garbage", bucket | {"garbage_ids": ids})
    prober.expect_equal("acknowledged garbage", await list_garbage_blobs(prober, "garbage"), ([], []))
    await prober.expect_outcome(identity["request_id"], "committed")
    for invalid_ids in (["!"], [""], [1], garbage_ids[:1] * 1001):
        await prober.expect_invalid("acknowledge_garbage", bucket | {"garbage_ids": invalid_ids}, "garbage_id")
    await prober.expect_invalid("list_garbage", bucket | {"min_age_ms": -1}, "min_age_ms")
    await prober.expect_invalid("list_garbage", bucket | {"continuation_token": "!"}, "continuation_token")


async def probe_splits(prober: Prober) -> None:
    """A split is visible at once, also when it is repeated or falls within a listing."""
    bucket = {"bucket": "splits"}
    await prober.expect_response("create_bucket", bucket | {"stripe_count": 1})
    keys = ["\0", "a", "a\0", "b", "k" * 1024, "\U0010ffff"]
    for key in keys:
        await prober.expect_response("put_object", prober.build_put(key, **bucket))
    page = await prober.expect_response("list_objects", bucket | {"max_keys": 1})
    for key in keys + keys:
        split = await prober.expect_response("split_shard", bucket | {"key": key})
        located = await prober.expect_response("locate_key", bucket | {"key": key})
        prober.expect_equal("shard of the split key", located, split)
        status = await prober.expect_response("get_status", {})
        leaders = [shard["leader"] for shard in status.get("shards", []) if shard["id"] == split.get("shard_id")]
        prober.expect_equal("leaders of the new shard", [type(leader) for leader in leaders], [int])
    shard_ids = {(await prober.expect_response("locate_key", bucket | {"key": key})).get("shard_id") for key in keys}
    prober.expect_equal("shard count", len(shard_ids), len(keys))
    continuation = bucket | {"continuation_token": page.get("next_continuation_token")}
    prober.expect_equal("listing across splits", await prober.list_names(continuation), keys[1:])
    await prober.expect_response("delete_bucket", bucket, 409, "bucket_not_empty")
    await prober.expect_invalid("split_shard", bucket | {"key": ""}, "key")


async def probe_absent_bucket(prober: Prober) -> None:
    for operation, fields in (
        ("split_shard", {"key": "k"}),
        ("locate_key", {"key": "k"}),
        ("relocate_object", {"key": "k", "if_revision": 1, "locations": []}),
        ("list_versions", {}),
        ("list_garbage", {}),
    ):
        request = {"bucket": "absent", "timeout_ms": 5000} | fields
        await prober.expect_response(operation, request, 404, "no_such_bucket")
        await prober.expect_invalid(operation, request | {"extra": 1}, "extra")


async def probe_batches(prober: Prober) -> None:
    await prober.expect_response("create_bucket", {"bucket": "batches"})
    targets = [{"bucket": "batches", "key": f"k{index}"} for index in range(1000)]
    puts = [prober.build_put(target["key"], bucket="batches") for target in targets]
    puts[7]["if_version"] = 1
    written = (await prober.expect_response("batch_put_objects", {"requests": puts})).get("results", [])
    records = (await prober.expect_response("batch_get_objects", {"requests": targets})).get("results", [])
    for name, results, code in (("put", written, "precondition_failed"), ("get", records, "no_such_key")):
        errors = {index: result["error"]["code"] for index, result in enumerate(results) if "error" in result}
        prober.expect_equal(f"errors of the batch {name}", errors, {7: code})
    prober.expect_equal("batch versions", [r.get("version") for r in records], [r.get("version") for r in written])
    await prober.expect_invalid("batch_get_objects", {"requests": targets + targets[:1]}, "requests", "1000")
    await prober.expect_response("batch_delete_objects", {"requests": targets})
    await prober.expect_response("delete_bucket", {"bucket": "batches"})


async def probe_status(prober: Prober) -> None:
    status = await prober.expect_response("get_status", {})
    nodes = {(node["id"], node["zone"], node["is_live"]) for node in status.get("nodes", [])}
    prober.expect_equal("nodes", nodes, {(node.id, node.zone, True) for node in prober.cluster.nodes})
    for shard in status.get("shards", []):
        is_valid = len({shard["leader"], shard["successor"]} & set(shard["voters"])) == 2 and shard["learners"] == []
        prober.expect_equal(f"leader and successor are distinct voters in {shard}", is_valid, True)
    dashboard = await prober.expect_bytes("dashboard", encode_request("/", b"", "GET"), 200)
    prober.expect_equal("dashboard is HTML", "<html" in dashboard.get("text", ""), True)


async def probe_command_line(prober: Prober) -> None:
    request_id = generate_request_id("cli", "k")
    for command, expected_status in (
        ("bucket create cli", 0),
        ("bucket list", 0),
        (f"put cli k --size 1 --checksum ab --location 1:ab --request-id {request_id}", 0),
        ("get cli k", 0),
        ("list cli", 0),
        (f"outcome {request_id}", 0),
        ("bucket delete cli", 4),
        ("delete cli k", 0),
        ("get cli k", 3),
        ("bucket delete cli", 0),
        ("status", 0),
    ):
        exit_status, output = await prober.cluster.run_command("--json", *command.split())
        prober.expect_equal(f"exit status of {command}: {output}", exit_status, expected_status)
        prober.expect_equal(f"type of the output of {command}", type(json.loads(output)), dict)


OBJECT_PROBES = (
    probe_status,
    probe_versions,
    probe_relocation_and_garbage,
    probe_splits,
    probe_absent_bucket,
    probe_batches,
    probe_command_line,
)
