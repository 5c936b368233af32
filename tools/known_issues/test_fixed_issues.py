"""Former expected failures that need real processes."""

import os
from collections import Counter

import pytest
from test_known_issues import check_script, run_workload

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


def test_immediate_retries_leave_no_second_without_a_success(tmp_path):
    success_counts = Counter()
    for row in run_workload("congestion-immediate", tmp_path)["seconds"]:
        success_counts[row["second"]] += row["succeeded"]
    assert min(success_counts.values()) > 0


def test_proxies_keep_serving_on_a_congested_network(tmp_path):
    options = ["--proxies", "3", "--ops-per-node", "300", "--duration-s", "25"]
    rows = run_workload("congestion", tmp_path, *options)["seconds"]
    # The network carries over 2,000 operations/s, and 8,100 are offered from second 10 on.
    assert sum(row["succeeded"] for row in rows if row["second"] >= 20) >= 5 * 500


def test_accept_puts_during_row_repair_on_half_full_disk():
    check_script("storage/row_repair_fills_disk")


def test_accept_puts_after_zone_loss_beside_node_that_had_no_space_for_its_repair():
    check_script("storage/zone_loss_beside_full_voter")


def test_start_with_slow_resolver():
    check_script("faults/start_with_slow_resolver")
