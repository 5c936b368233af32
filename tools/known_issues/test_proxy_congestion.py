"""The expected failure of journal/proxies-collapse-on-congested-network.md."""

from test_known_issues import pytestmark, run_workload  # noqa: F401


def test_proxies_keep_serving_on_a_congested_network(tmp_path):
    options = ["--proxies", "3", "--ops-per-node", "300", "--duration-s", "25"]
    rows = run_workload("congestion", tmp_path, *options)["seconds"]
    # The network carries over 2,000 operations/s, and 8,100 are offered from second 10 on.
    assert sum(row["succeeded"] for row in rows if row["second"] >= 20) >= 5 * 500
