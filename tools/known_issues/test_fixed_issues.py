"""Former expected failures that need real processes."""

import os

import pytest
from test_known_issues import check_script, run_workload

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


@pytest.mark.parametrize("proxy_options", [[], ["--proxies", "3"]])
def test_application_retries_keep_half_of_the_throughput_and_recover(tmp_path, proxy_options):
    rows = run_workload("congestion-application", tmp_path, "--duration-s", "33", *proxy_options)["seconds"]
    # With backoff, about 2,500 operations succeed in each second of the surge.
    assert sum(row["succeeded"] for row in rows if 10 <= row["second"] < 25) >= 15 * 2500 / 2
    later_rows = [row for row in rows if row["second"] >= 30]
    assert sum(row["succeeded"] for row in later_rows) >= 0.99 * sum(row["offered"] for row in later_rows)


@pytest.mark.parametrize("proxy_options", [[], ["--proxies", "3"]])
def test_partition_during_surge_leaves_every_shard_writable_within_ten_seconds(tmp_path, proxy_options):
    report = run_workload("congestion-partition", tmp_path, "--duration-s", "27", *proxy_options)
    assert report["faults"][0]["all_shards_writable_s"] <= 10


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


def test_stay_within_memory_with_the_largest_buckets():
    check_script(
        "storage/largest_buckets", "--memory-mib=128", "--stripe-count=2", "--key-count=200", "--split-count=2"
    )
