"""Checks bucket existence, and that only empty buckets are deleted."""

import math
from collections import defaultdict
from collections.abc import Iterator

from check_keys import KeyHistories, Observation, is_absent
from history import OBJECT_WRITES, Call, Violation

EXISTENCE_ERRORS = ("no_such_key", "bucket_exists", "bucket_not_empty")


def get_observed_existence(call: Call) -> bool | None:
    """Returns whether the bucket existed directly after `call` took effect, if known."""
    code = call.get_error_code()
    if code == "no_such_bucket" or (call.operation == "delete_bucket" and call.status == 200):
        return False
    # An object write may be a replay, which succeeds after its bucket's deletion.
    if code in EXISTENCE_ERRORS or (call.status == 200 and call.operation not in OBJECT_WRITES):
        return True
    return None


def list_transitions(calls: list[Call], operation: str) -> list[tuple[float, float]]:
    """Returns the intervals in which a call of `operation` may have taken effect."""
    return [
        (call.start_s, call.end_s if call.status == 200 else math.inf)
        for call in calls
        if call.operation == operation and (call.status == 200 or call.is_outcome_unknown())
    ]


def check_existence(calls: list[Call]) -> Iterator[Violation]:
    """Between two opposite observations there must be a creation or a deletion."""
    transitions = {
        True: list_transitions(calls, "create_bucket"),
        False: list_transitions(calls, "delete_bucket"),
    }
    observed = [(c, exists) for c in calls if (exists := get_observed_existence(c)) is not None]
    unfinished = sorted(observed, key=lambda pair: -pair[0].end_s)
    latest = {False: Call("initial_state", {}, 0, -math.inf, -math.inf, 0)}
    for call, exists in observed:
        while unfinished and unfinished[-1][0].end_s < call.start_s:
            finished, state = unfinished.pop()
            if state not in latest or finished.start_s > latest[state].start_s:
                latest[state] = finished
        # A successful creation or deletion also observes the opposite state before it.
        is_transition = call.status == 200 and call.operation.endswith("_bucket")
        for state in (exists, not exists) if is_transition else (exists,):
            opposite = latest.get(not state)
            if opposite and not any(
                start_s <= call.end_s and end_s >= opposite.start_s for start_s, end_s in transitions[state]
            ):
                message = f"a bucket's existence became {state} without a request to change it"
                yield Violation("buckets", message, [opposite, call])
                return


def check_buckets(calls: list[Call], histories: KeyHistories) -> Iterator[Violation]:
    buckets: dict[str, list[Call]] = defaultdict(list)
    for call in calls:
        if "bucket" in call.request:
            buckets[call.request["bucket"]].append(call)
        elif call.get_error_code() == "no_such_bucket":
            buckets[call.request["request_id"].partition(":")[2].partition("/")[0]].append(call)
        if call.operation == "delete_bucket" and call.status == 200:
            absence = Observation(call.start_s, call.end_s, is_absent, [call])
            for history in histories[call.request["bucket"]].values():
                history.observations.append(absence)
    for bucket_calls in buckets.values():
        yield from check_existence(bucket_calls)
