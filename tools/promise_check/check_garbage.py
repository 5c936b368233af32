"""Checks that every committed blob is either referenced or listed as garbage, and never both."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from history import Call, Violation


@dataclass
class Blob:
    """A blob of a committed write. Once released, the workload never references it again."""

    key: str
    # The start of the round of writes that released the last reference.
    released_s: float = math.inf


def index_acknowledgements(calls: list[Call]) -> tuple[dict[str, float], dict[str, float]]:
    """Returns the end of the first acknowledgement by garbage ID, and the start of the first attempt by blob ID."""
    acknowledged_s: dict[str, float] = defaultdict(lambda: math.inf)
    collected_s: dict[str, float] = defaultdict(lambda: math.inf)
    blob_ids: dict[str, set[str]] = defaultdict(set)
    for call in calls:
        for entry in call.response.get("entries", []):
            blob_ids[entry["garbage_id"]].update(location["blob_id"] for location in entry["locations"])
        for garbage_id in call.request.get("garbage_ids", []):
            if call.status == 200:
                acknowledged_s[garbage_id] = min(call.end_s, acknowledged_s[garbage_id])
            for blob_id in blob_ids[garbage_id]:
                collected_s[blob_id] = min(call.start_s, collected_s[blob_id])
    return acknowledged_s, collected_s


def check_garbage(calls: list[Call], blobs: dict[str, Blob]) -> Iterator[Violation]:
    """`calls` have no scans, are ordered by start time, and end with a complete listing at `min_age_ms` 0 that follows all writes."""
    acknowledged_s, collected_s = index_acknowledgements(calls)
    unlisted_ids = {blob_id for blob_id, blob in blobs.items() if blob.released_s < math.inf}
    for call in calls:
        for entry in call.response.get("entries", []):
            if acknowledged_s[entry["garbage_id"]] < call.start_s:
                yield Violation("garbage", f"{entry} is listed after its acknowledgement", [call])
            for blob_id in (location["blob_id"] for location in entry["locations"]):
                unlisted_ids.discard(blob_id)
                blob = blobs.get(blob_id)
                # An older entry may repeat a blob whose bytes the collector has deleted already.
                min_age_s = 0 if collected_s[blob_id] < call.end_s else call.request["min_age_ms"] / 1000
                if not blob or blob.key != entry["key"]:
                    yield Violation("garbage", f"blob {blob_id} was never committed to key {entry['key']}", [call])
                elif call.end_s < blob.released_s + min_age_s:
                    message = f"blob {blob_id} is listed while referenced or younger than min_age_ms: {blob}"
                    yield Violation("garbage", message, [call])
    for blob_id in sorted(unlisted_ids):
        yield Violation("garbage", f"blob {blob_id} is neither referenced nor garbage: {blobs[blob_id]}")


def check_holds(calls: list[Call], blobs: dict[str, Blob], holds: list[tuple[float, float]]) -> Iterator[Violation]:
    """Each of `holds` is an interval in which a hold on all buckets was certainly in force."""
    for call in calls:
        for start_s in (start_s for start_s, end_s in holds if start_s < call.end_s < end_s):
            for entry in call.response.get("entries", []):
                held_blobs = (blobs.get(location["blob_id"]) for location in entry["locations"])
                if any(blob and blob.released_s > start_s for blob in held_blobs):
                    yield Violation(
                        "garbage_holds", f"{entry} is listed during a hold that preceded its release", [call]
                    )
