"""Per-key linearizability.

The final outcome lookups decide every write, and versions order the committed ones, so
the sequence of a key's states is known. Write i has position 2i, and an observation of
the state after it has position 2i + 1. A history is linearizable if and only if each
operation has a matching position that is not below that of any operation that ended
before it started. Assigning the lowest such position, in order of start time, is optimal.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from check_outcomes import Write, get_first_end
from history import Call, Json, Violation

# A stored record, or None for an absent key.
State = Json | None
RECORD_FIELDS = ("key", "version", "size", "checksum")


@dataclass(slots=True)
class Commit:
    start_s: float
    end_s: float
    version: int
    state: State
    calls: list[Call]


@dataclass(slots=True)
class Observation:
    start_s: float
    end_s: float
    matches_state: Callable[[State], bool]
    calls: list[Call]


@dataclass
class KeyHistory:
    commits: list[Commit] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)


# Indexed by bucket, then by key.
KeyHistories = dict[str, dict[str, KeyHistory]]


def is_absent(state: State) -> bool:
    return state is None


def matches_record(record: Json, state: State) -> bool:
    """Listing entries have no content, so `content_digest` is compared only if present."""
    return (
        state is not None
        and all(record[name] == state[name] for name in RECORD_FIELDS)
        and record.get("content_digest") in (None, state["content_digest"])
    )


def fails_condition(request: Json, state: State) -> bool:
    if "if_version" in request:
        return state is None or state["version"] != request["if_version"]
    return bool(request.get("if_absent")) and state is not None


def add_write(history: KeyHistory, write: Write) -> None:
    first = write.attempts[0]
    start_s = write.get_execution_start()
    if reports := write.list_commit_reports():
        version = reports[0].response["version"]
        state = {**first.request, "version": version} if first.operation == "put_object" else None
        end_s = get_first_end(reports)
        history.commits.append(Commit(min(start_s, end_s), end_s, version, state, write.list_calls()))
    elif failures := write.list_errors("precondition_failed"):
        matcher = partial(fails_condition, first.request)
        history.observations.append(Observation(start_s, get_first_end(failures), matcher, failures))


def build_key_histories(calls: list[Call], writes: list[Write]) -> KeyHistories:
    histories: KeyHistories = defaultdict(lambda: defaultdict(KeyHistory))
    for write in writes:
        request = write.attempts[0].request
        add_write(histories[request["bucket"]][request["key"]], write)
    for call in calls:
        is_found = call.operation == "get_object" and call.status == 200
        if is_found or (call.status == 404 and "key" in call.request):
            matcher = partial(matches_record, call.response) if is_found else is_absent
            history = histories[call.request["bucket"]][call.request["key"]]
            history.observations.append(Observation(call.start_s, call.end_s, matcher, [call]))
    for bucket in histories.values():
        for history in bucket.values():
            history.commits.sort(key=lambda commit: commit.version)
    return histories


def check_commit_order(commits: list[Commit]) -> Iterator[Violation]:
    previous = Commit(0, 0, -1, None, [])
    for commit in commits:
        evidence = previous.calls + commit.calls
        if commit.version == previous.version:
            yield Violation("versions", f"two writes have version {commit.version}", evidence)
        if fails_condition(commit.calls[0].request, previous.state):
            yield Violation("linearizability", "a write committed with a false condition", evidence)
        previous = commit


def find_position(operation: Observation, states: list[State], lower_bound: int) -> int | None:
    for index in range(lower_bound // 2, len(states)):
        if operation.matches_state(states[index]):
            return 2 * index + 1
    return None


def check_key(history: KeyHistory) -> Iterator[Violation]:
    """Reports the first operation that has no position."""
    yield from check_commit_order(history.commits)
    states = [None, *(commit.state for commit in history.commits)]
    positions = {id(commit): 2 * index for index, commit in enumerate(history.commits, 1)}
    operations: list[Commit | Observation] = [*history.commits, *history.observations]
    operations.sort(key=lambda operation: operation.start_s)
    unfinished: list[tuple[float, int, int]] = []
    lower_bound = 0
    bounding_calls: list[Call] = []
    for index, operation in enumerate(operations):
        while unfinished and unfinished[0][0] < operation.start_s:
            _, finished_position, finished_index = heapq.heappop(unfinished)
            if finished_position > lower_bound:
                lower_bound, bounding_calls = finished_position, operations[finished_index].calls
        if isinstance(operation, Commit):
            position: int | None = positions[id(operation)]
            message = "a write is ordered before an operation that ended before it started"
        else:
            position = find_position(operation, states, lower_bound)
            message = "a response matches no state at or after that of an earlier operation"
        if position is None or position < lower_bound:
            yield Violation("linearizability", message, bounding_calls + operation.calls)
            return
        heapq.heappush(unfinished, (operation.end_s, position, index))


def check_keys(histories: KeyHistories) -> Iterator[Violation]:
    for bucket_name, bucket in histories.items():
        for key, history in bucket.items():
            for violation in check_key(history):
                violation.message += f" (bucket {bucket_name}, key {key!r})"
                yield violation
