"""Expected failures that need real processes. docs/known-issues.md describes them.

Most depend on a race, so one that passes does not fail the run. All need root.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import PROGRAM_DIRECTORY

# A script exits with 0 if the behavior is right, with 1 while the bug exists, and with 2 if its setup failed.
SCRIPT_NAMES = [
    "faults/restart_with_zone_loss",
    "faults/rate_limit_near_load",
    "storage/deletes_free_no_space",
]
TIMEOUT_S = 300

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root"),
    pytest.mark.xfail(reason="known issue", strict=False),
]


def run_with_timeout(command):
    """Returns the exit status. SIGINT lets the command remove its processes and mounts."""
    command = ["timeout", "--signal=INT", "--kill-after=30", str(TIMEOUT_S), *command]
    return subprocess.run(
        command, env=os.environ | {"ZONEMETA_BIN_DIR": str(PROGRAM_DIRECTORY)}, check=False
    ).returncode


def run_workload(name, output_directory, *extra_options):
    workload = Path(__file__).parents[2] / "workloads" / f"{name}.toml"
    options = ["--output-dir", output_directory, "--probe-interval-ms", "1000", *extra_options]
    run_with_timeout([PROGRAM_DIRECTORY / "zonemeta-bench", "run", workload, *options])
    return json.loads((output_directory / "report.json").read_text())


def check_script(name, *arguments):
    namespaces = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    exit_status = run_with_timeout([*namespaces, sys.executable, Path(__file__).parent / f"{name}.py", *arguments])
    if exit_status == 2:
        pytest.skip("the script's setup failed")
    assert exit_status == 0


@pytest.mark.parametrize("name", SCRIPT_NAMES)
def test_script(name):
    check_script(name)


def test_largest_buckets_and_program_pages_stay_within_memory():
    options = ["--memory-mib=128", "--stripe-count=2", "--key-count=200", "--split-count=2", "--count-program-pages"]
    check_script("storage/largest_buckets", *options)


def test_congestion_fails_under_one_percent(tmp_path):
    totals = run_workload("congestion", tmp_path)["totals"]
    assert totals["succeeded"] >= 0.99 * totals["offered"]


def test_grpc_callers_recover_from_a_surge_on_a_congested_network(tmp_path):
    rows = run_workload("congestion-application", tmp_path, "--proxies", "3", "--grpc", "--duration-s", "33")["seconds"]
    later_rows = [row for row in rows if row["second"] >= 30]
    assert sum(row["succeeded"] for row in later_rows) >= 0.99 * sum(row["offered"] for row in later_rows)


def test_rebuild_from_capped_disks_fails_under_one_per_mille(tmp_path):
    report = run_workload("rebuild-capped-disks", tmp_path, "--nodes", "3", "--sample-keys", "512")
    failover_end_s = report["faults"][0]["at_s"] + 2
    assert min(window["success_ratio"] for window in report["windows"] if window["start_s"] >= failover_end_s) >= 0.999
