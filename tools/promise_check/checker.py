"""Applies every check to a history."""

from check_buckets import check_buckets
from check_keys import build_key_histories, check_keys
from check_listings import check_listings
from check_outcomes import check_outcomes, group_writes
from check_responses import check_responses
from history import Call, Outage, Violation


def check_history(calls: list[Call], outages: list[Outage]) -> list[Violation]:
    """`calls` must be ordered by start time and must decide the outcome of every write."""
    writes = group_writes(calls)
    histories = build_key_histories(calls, writes)
    # The listing and bucket checks add observations that check_keys consumes.
    return [
        *check_responses(calls, outages),
        *check_outcomes(writes),
        *check_listings(calls, histories),
        *check_buckets(calls, histories),
        *check_keys(histories),
    ]
