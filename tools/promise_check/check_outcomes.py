"""Groups calls by request ID and checks that they agree on one result."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from history import OBJECT_WRITES, Call, Violation


@dataclass
class Write:
    """All attempts and outcome lookups of one request ID, each ordered by start time."""

    attempts: list[Call] = field(default_factory=list)
    lookups: list[Call] = field(default_factory=list)

    def list_calls(self) -> list[Call]:
        return self.attempts + self.lookups

    def list_commit_reports(self) -> list[Call]:
        return [call for call in self.list_calls() if "version" in call.response]

    def list_errors(self, code: str) -> list[Call]:
        return [call for call in self.list_calls() if call.get_error_code() == code]

    def list_outcomes(self, outcome: str) -> list[Call]:
        return [call for call in self.lookups if call.response.get("outcome") == outcome]

    def get_execution_start(self) -> float:
        """Returns the start of the first attempt that may have executed."""
        calls = (c for c in self.attempts if c.status in (200, 412) or c.is_outcome_unknown())
        return min((call.start_s for call in calls), default=math.inf)


def get_first_end(calls: list[Call]) -> float:
    return min((call.end_s for call in calls), default=math.inf)


def group_writes(calls: list[Call]) -> list[Write]:
    writes: dict[str, Write] = defaultdict(Write)
    for call in calls:
        if call.operation in OBJECT_WRITES:
            writes[call.request["request_id"]].attempts.append(call)
        elif call.operation == "get_outcome":
            writes[call.request["request_id"]].lookups.append(call)
    return [write for write in writes.values() if write.attempts]


def list_contradictions(write: Write) -> Iterator[str]:
    commits = write.list_commit_reports()
    failures = write.list_errors("precondition_failed")
    aborts = write.list_errors("request_aborted")
    request = write.attempts[0].request
    if len({call.response["version"] for call in commits}) > 1:
        yield "one request ID has several versions"
    if commits and (failures or aborts or write.list_outcomes("not_committed")):
        yield "a write is reported both committed and not committed"
    if commits and any(call.get_error_code() == "no_such_bucket" for call in write.lookups):
        yield "a write committed although its lookup got no_such_bucket"
    if commits and write.get_execution_start() > get_first_end(commits):
        yield "a write committed although every attempt was reported as not executed"
    if failures and aborts:
        yield "a write got both precondition_failed and request_aborted"
    if failures and "if_version" not in request and "if_absent" not in request:
        yield "an unconditional write got precondition_failed"
    if aborts and not any(call.start_s < get_first_end(aborts) for call in write.lookups):
        yield "a write got request_aborted without a lookup"
    if write.list_outcomes("expired"):
        yield "an outcome expired within the retention period"
    result_s = get_first_end(commits + failures + write.list_outcomes("not_committed"))
    if any(call.start_s > result_s for call in write.list_errors("no_such_bucket")):
        yield "a replay or lookup got no_such_bucket instead of the recorded outcome"
    acknowledgements = (call for call in write.attempts if call.status == 200)
    if any(call.response["request_id"] != request["request_id"] for call in acknowledgements):
        yield "a response has another request_id"


def check_outcomes(writes: list[Write]) -> Iterator[Violation]:
    for write in writes:
        for message in list_contradictions(write):
            yield Violation("outcomes", message, write.list_calls())
