"""Probes of multipart uploads, imports, and garbage that shares a blob with a record."""

from client import generate_request_id
from contract_objects import NO_SUCH_KEY, PRECONDITION_FAILED, build_locations, list_garbage_blobs
from history import Json
from probe import Prober

NO_SUCH_UPLOAD = (404, "no_such_upload")
INVALID_PART = (409, "invalid_part")
PAST_TIME = "2020-01-02T03:04:05.678Z"


def build_part(part_number: int, blob_id: str) -> Json:
    return {"part_number": part_number, "size": 5, "checksum": blob_id, "locations": build_locations(blob_id)}


def build_completion(*parts: tuple[int, str]) -> Json:
    return {"parts": [{"part_number": number, "checksum": checksum} for number, checksum in parts], "checksum": "ff"}


async def probe_uploads(prober: Prober) -> None:
    bucket: Json = {"bucket": "uploads"}
    target, identity = bucket | {"key": "d/k"}, {"request_id": generate_request_id("uploads", "d/k")}
    await prober.expect_response("create_bucket", bucket)
    creation = await prober.expect_response("create_upload", target | identity | {"metadata": {"m": "1"}})
    upload = target | {"upload_id": creation.get("upload_id")}
    outcome = await prober.expect_outcome(identity["request_id"], "committed")
    prober.expect_equal(
        "outcome of a creation", (outcome.get("version"), outcome.get("revision")), (upload["upload_id"], 0)
    )
    await prober.expect_response("delete_bucket", bucket, 409, "bucket_not_empty")
    for number, blob_id in ((10_000, "03"), (1, "0a"), (1, "01"), (2, "02")):
        await prober.expect_response("put_part", upload | build_part(number, blob_id))
    for number in (0, 10_001):
        await prober.expect_invalid("put_part", upload | build_part(number, "04"), "part_number", str(number))
    page = await prober.expect_response("list_parts", upload | {"start_after_part_number": 1, "max_parts": 1})
    prober.expect_equal("page of parts", page, {"parts": [build_part(2, "02")], "is_truncated": True})
    page = await prober.expect_response("list_uploads", bucket | {"delimiter": "/"})
    prober.expect_equal("common prefix of an upload", page, {"uploads": [], "common_prefixes": ["d/"]})
    await prober.expect_response("get_object", target, *NO_SUCH_KEY)
    for invalid_part in ((1, "0a"), (3, "03")):
        await prober.expect_response("complete_upload", upload | build_completion(invalid_part), *INVALID_PART)
    await prober.expect_invalid("complete_upload", upload | build_completion((2, "02"), (1, "01")), "part")
    completion = upload | build_completion((1, "01"), (10_000, "03"))
    await prober.expect_response("complete_upload", completion | {"if_version": 1}, *PRECONDITION_FAILED)
    versions = [(await prober.expect_response("complete_upload", completion)).get("version") for _ in range(2)]
    record = await prober.expect_response("get_object", target)
    prober.expect_equal("versions of a repeated completion", versions, [record.get("version")] * 2)
    expected = {"size": 10, "checksum": "ff", "locations": build_locations("01", "03"), "metadata": {"m": "1"}}
    prober.expect_equal("completed record", record, record | expected)
    await prober.expect_response("abort_upload", upload, *NO_SUCH_UPLOAD)
    await prober.expect_response("put_part", upload | build_part(3, "05"), *NO_SUCH_UPLOAD)
    prober.expect_equal("garbage of an upload", (await list_garbage_blobs(prober, "uploads"))[1], ["02", "0a"])


async def probe_imports(prober: Prober) -> None:
    async def expect_import(target: Json, version: int, is_imported: bool) -> None:
        content = {"modified_at": PAST_TIME, "size": 1, "checksum": "00", "locations": []}
        response = await prober.expect_response("import_object", target | content | {"version": version})
        prober.expect_equal(f"import of version {version} into {target}", response.get("is_imported"), is_imported)

    for name, is_versioned in (("imports", False), ("versioned-imports", True)):
        settings = {"stripe_count": 2, "versioning": is_versioned, "version_floor": 2**40}
        await prober.expect_response("create_bucket", {"bucket": name} | settings)
        bucket = await prober.expect_response("get_bucket", {"bucket": name})
        prober.expect_equal("get_bucket", bucket, bucket | settings | {"name": name})
        target, high_version = {"bucket": name, "key": "k"}, 2**41
        for version, is_imported in ((50, True), (50, False), (40, is_versioned), (high_version, True)):
            await expect_import(target, version, is_imported)
        record = await prober.expect_response("get_object", target)
        prober.expect_equal("imported record", record, record | {"version": high_version, "modified_at": PAST_TIME})
        for key, lower_bound in (("k", high_version), ("new", 2**40)):
            written = await prober.expect_response("put_object", prober.build_put(key, bucket=name))
            prober.expect_equal(f"{written} is above {lower_bound}", written.get("version", 0) > lower_bound, True)
        await expect_import(target, 2**42, False)
    await prober.expect_invalid("create_bucket", {"bucket": "floor", "version_floor": 2**52 + 1}, "version_floor")


async def probe_deleted_imports(prober: Prober) -> None:
    """A record whose bytes were collected is imported only with `restore_deleted`."""
    bucket = {"bucket": "deleted-imports"}
    target = bucket | {"key": "k"}
    await prober.expect_response("create_bucket", bucket)
    await prober.expect_response("put_object", prober.build_put("k", **bucket))
    record = await prober.expect_response("get_object", target)
    await prober.expect_response("delete_object", target)
    await prober.expect_response("delete_bucket", bucket)
    await prober.expect_response("create_bucket", bucket)
    request = target | {name: record.get(name) for name in ("version", "modified_at", "size", "checksum", "locations")}
    await prober.expect_response("import_object", request, 412, "precondition_failed")
    await prober.expect_response("get_object", target, 404, "no_such_key")
    response = await prober.expect_response("import_object", request | {"restore_deleted": True})
    prober.expect_equal("import with restore_deleted", response.get("is_imported"), True)


async def probe_shared_blobs(prober: Prober) -> None:
    """Garbage excludes the bytes that the key still references, also in a recreated bucket."""
    bucket = {"bucket": "shared-blobs"}

    async def put_range(offset: int, length: int) -> None:
        location = build_locations("01")[0] | {"offset": offset, "length": length}
        await prober.expect_response("put_object", prober.build_put("k", **bucket, locations=[location]))

    async def expect_garbage(offsets: set[int]) -> None:
        entries = await prober.list_entries("list_garbage", bucket | {"min_age_ms": 0}, "entries")
        ranges = (range(each["offset"], each["offset"] + each["length"]) for e in entries for each in e["locations"])
        prober.expect_equal("offsets of garbage bytes", set().union(*ranges), offsets)

    await prober.expect_response("create_bucket", bucket)
    await put_range(0, 10)
    await put_range(3, 4)
    await expect_garbage({0, 1, 2, 7, 8, 9})
    await prober.expect_response("delete_object", bucket | {"key": "k"})
    await prober.expect_response("delete_bucket", bucket)
    await expect_garbage(set(range(10)))
    await prober.expect_response("create_bucket", bucket)
    await put_range(2, 7)
    await expect_garbage({0, 1, 9})


UPLOAD_AND_IMPORT_PROBES = (probe_uploads, probe_imports, probe_deleted_imports, probe_shared_blobs)
