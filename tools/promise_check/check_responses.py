"""Checks of single responses: explicit answers, error bodies and voter placement."""

from collections import Counter
from collections.abc import Iterable, Iterator

from history import ERROR_STATUSES, NO_RESPONSE, WRITES, Call, Json, Outage, Violation

# How long after a disk has space again its shards may refuse writes.
FREED_SPACE_DELAY_S = 5
QUOTA_BUCKET_PREFIX = "quota-"
OBJECT_WRITE_ERRORS = {"no_such_bucket", "request_aborted", "precondition_failed"}
DEFINITIVE_ERRORS = {
    "put_object": OBJECT_WRITE_ERRORS,
    "delete_object": OBJECT_WRITE_ERRORS,
    "relocate_object": OBJECT_WRITE_ERRORS,
    "update_metadata": {*OBJECT_WRITE_ERRORS, "no_such_key"},
    "read_changes": {"cursor_expired"},
    "create_upload": {"request_aborted"},
    "put_part": {"request_aborted", "no_such_upload"},
    "complete_upload": {"request_aborted", "no_such_upload", "invalid_part", "precondition_failed"},
    "abort_upload": {"request_aborted", "no_such_upload"},
    "split_shard": {"no_such_bucket"},
    "get_object": {"no_such_key", "no_such_bucket"},
    "list_objects": {"no_such_bucket"},
    "get_outcome": {"no_such_bucket"},
    "create_bucket": {"bucket_exists"},
    "delete_bucket": {"no_such_bucket", "bucket_not_empty"},
}


def list_shards(status: Json) -> list[Json]:
    return [status["controller"], *status["shards"]]


def list_voter_zones(status: Json) -> list[list[str]]:
    zones = {node["id"]: node["zone"] for node in status["nodes"]}
    return [sorted(zones[voter] for voter in shard["voters"]) for shard in list_shards(status)]


def is_fully_replicated(status: Json) -> bool:
    return (
        all(zones == ["a", "b", "c"] for zones in list_voter_zones(status))
        and all(
            shard["leader"] and not shard["learners"] and not shard.get("standbys") for shard in list_shards(status)
        )
        and all(node["is_live"] for node in status["nodes"])
    )


def check_error(call: Call, full_disks: list[Outage]) -> Iterator[Violation]:
    """The workload sends only valid requests, so `invalid_argument` is a violation too."""
    code = call.get_error_code()
    error = call.response.get("error", {})
    allowed_codes = {"retry_later", *DEFINITIVE_ERRORS.get(call.operation, ())}
    if call.operation == "put_object" and call.request.get("bucket", "").startswith(QUOTA_BUCKET_PREFIX):
        allowed_codes.add("quota_exceeded")
    if call.operation in WRITES:
        allowed_codes.add("outcome_unknown")
    if (
        call.operation in (*WRITES, "get_outcome")
        and call.operation != "acknowledge_garbage"
        and any(each.start_s <= call.end_s and call.start_s <= each.end_s + FREED_SPACE_DELAY_S for each in full_disks)
    ):
        allowed_codes.add("insufficient_storage")
    if code not in allowed_codes or ERROR_STATUSES[code] != call.status or not error["message"]:
        yield Violation("errors", f"{call.operation} returned {call.status} {code}", [call])
    if code == "retry_later" and not (call.has_retry_after and "retry_after_ms" in error):
        yield Violation("errors", "retry_later lacks retry_after_ms or Retry-After", [call])
    if code == "outcome_unknown" and "request_id" in call.request:
        returned_id = error.get("request_id", call.response.get("request_id"))
        if returned_id != call.request["request_id"]:
            yield Violation("errors", "outcome_unknown lacks the write's request_id", [call])


def check_responses(calls: Iterable[Call], outages: list[Outage]) -> Iterator[Violation]:
    full_disks = [outage for outage in outages if outage.is_disk_full]
    for call in calls:
        if call.status <= NO_RESPONSE:
            if not any(
                outage.node_id == call.node_id and outage.start_s <= call.end_s and call.start_s <= outage.end_s
                for outage in outages
            ):
                yield Violation("explicit_answer", "a node without a fault did not answer", [call])
        elif call.status != 200:
            yield from check_error(call, full_disks)
        elif call.operation == "get_status":
            for zones in list_voter_zones(call.response):
                if zones and 2 * max(Counter(zones).values()) > len(zones):
                    yield Violation("placement", f"one zone is a majority of {zones}", [call])
                elif len(set(zones)) < len(zones):
                    yield Violation("placement", f"one zone has two voters in {zones}", [call])
