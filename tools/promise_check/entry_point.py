"""What both entry points do before and after a run."""

import dataclasses
import json
import resource
import signal
from collections import Counter
from pathlib import Path

from history import Json, Violation

MAX_REPORTED_PER_PROMISE = 20


def configure_process() -> None:
    """Makes SIGTERM run the cleanup, and allows one connection per pending call."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))


def write_report(directory: Path, violations: list[Violation], statistics: Json) -> None:
    counts: Counter[str] = Counter()
    reported = []
    for violation in violations:
        counts[violation.promise] += 1
        if counts[violation.promise] <= MAX_REPORTED_PER_PROMISE:
            reported.append(dataclasses.asdict(violation))
            print(f"VIOLATION {violation.promise}: {violation.message[:400]!a}")
    report = {"violation_counts": counts, "violations": reported, **statistics}
    (directory / "report.json").write_text(json.dumps(report, indent=1))
    totals = {name: value for name, value in statistics.items() if name.endswith(("_count", "_s", "_mib", "features"))}
    print(f"{directory.name}: {len(violations)} violations {dict(counts)} {totals}", flush=True)
