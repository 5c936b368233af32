"""Former expected failures that need real processes."""

import os
from collections import Counter

import pytest
from test_known_issues import run_workload

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


def test_immediate_retries_leave_no_second_without_a_success(tmp_path):
    success_counts = Counter()
    for row in run_workload("congestion-immediate", tmp_path)["seconds"]:
        success_counts[row["second"]] += row["succeeded"]
    assert min(success_counts.values()) > 0
