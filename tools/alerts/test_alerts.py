"""Evaluates deploy/alerts.yml with promtool, on samples at the default scrape interval of one minute."""

import json
import subprocess
from pathlib import Path

import pytest

RULES_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"
ZONES = {node_id: "abc"[(node_id - 1) % 3] for node_id in range(1, 7)}
PROXY_ID = 7
# `A+Bx9` is ten samples that start at A and increase by B.
ZERO, ONE, INCREASING = "0+0x9", "1+0x9", "0+600x9"
HEALTHY = {
    "up": ONE,
    "zonemeta_ready": ONE,
    "zonemeta_leaderless_replicas": ZERO,
    "zonemeta_unreported_shards": ZERO,
    "zonemeta_controller_silent": ZERO,
    "zonemeta_requests_total": INCREASING,
    "zonemeta_http_requests_total": INCREASING,
    "zonemeta_http_rejections_total": ZERO,
    'zonemeta_rejections_total,reason="overloaded"': ZERO,
    'zonemeta_rejections_total,reason="insufficient_storage"': ZERO,
    'zonemeta_write_seconds_bucket,le="0.032"': INCREASING,
    'zonemeta_write_seconds_bucket,le="0.128"': INCREASING,
    'zonemeta_write_seconds_bucket,le="+Inf"': INCREASING,
}
STOPPED = {"up": ZERO}
HUNG = HEALTHY | {"zonemeta_ready": ZERO}
ISOLATED = HUNG | {"zonemeta_leaderless_replicas": "9+0x9", "zonemeta_controller_silent": ONE}
SILENT_CONTROLLER = HEALTHY | {"zonemeta_controller_silent": ONE}

# Each case has the series of the nodes that are not healthy, and the expected alerts.
CASES = {
    "healthy": ({}, []),
    "stopped_node": ({6: STOPPED}, ["NodeDown"]),
    "hung_node": ({6: HUNG}, ["NodeDown"]),
    "isolated_node": ({6: ISOLATED}, ["NodeDown"]),
    "stopped_zone": ({3: STOPPED, 6: STOPPED}, ["ZoneDown"]),
    "isolated_zone": ({3: ISOLATED, 6: ISOLATED}, ["ZoneDown"]),
    "stopped_zone_with_ready_proxy": ({3: STOPPED, 6: STOPPED, PROXY_ID: {"zonemeta_ready": ONE}}, ["ZoneDown"]),
    "unready_proxy": ({PROXY_ID: {"zonemeta_ready": ZERO}}, []),
    "cut_link": (dict.fromkeys([1, 2, 4, 5], HEALTHY | {"zonemeta_leaderless_replicas": ONE}), []),
    "isolated_majority_of_nodes": (dict.fromkeys([3, 4, 5, 6], ISOLATED), ["NodeDown", "ZoneDown"]),
    "leaderless_controller": (dict.fromkeys(ZONES, SILENT_CONTROLLER), ["ShardsUnavailable"]),
    "leaderless_controller_beside_hung_nodes": (
        dict.fromkeys([1, 2, 3], HUNG) | dict.fromkeys([4, 5, 6], SILENT_CONTROLLER),
        ["NodeDown", "ShardsUnavailable"],
    ),
    "scrape_during_failover": ({1: HEALTHY | {"zonemeta_unreported_shards": "0+0x2 9 0+0x5"}}, []),
    "unreported_shard": ({1: HEALTHY | {"zonemeta_unreported_shards": ONE}}, ["ShardsUnavailable"]),
    "two_stopped_zones": (
        {1: ISOLATED, 4: ISOLATED} | dict.fromkeys([2, 3, 5, 6], STOPPED),
        ["ShardsUnavailable", "ZoneDown"],
    ),
    "native_overload": ({1: HEALTHY | {'zonemeta_rejections_total,reason="overloaded"': INCREASING}}, ["Overloaded"]),
    "http_overload": ({1: HEALTHY | {"zonemeta_http_rejections_total": INCREASING}}, ["Overloaded"]),
    "one_burst": ({1: HEALTHY | {"zonemeta_http_rejections_total": "0+0x2 600+0x6"}}, []),
    "slow_writes": ({1: HEALTHY | {'zonemeta_write_seconds_bucket,le="0.032"': ZERO}}, ["SlowWrites"]),
    "finished_hold": ({1: HEALTHY | {'zonemeta_garbage_holds,state="finished"': ONE}}, []),
    "stalled_hold": ({1: HEALTHY | {'zonemeta_garbage_holds,state="stalled"': ONE}}, ["GarbageHoldStalled"]),
    "recovery_hold": ({1: HEALTHY | {'zonemeta_garbage_holds,state="recovery"': ONE}}, ["GarbageHeldAfterRecovery"]),
    "lifecycle_pass": ({1: HEALTHY | {"zonemeta_lifecycle_lag_seconds": "900+0x9"}}, []),
    "lifecycle_lag": ({1: HEALTHY | {"zonemeta_lifecycle_lag_seconds": "4000+0x9"}}, ["LifecycleLag"]),
    "full_disk": ({1: HEALTHY | {'zonemeta_rejections_total,reason="insufficient_storage"': INCREASING}}, ["DiskFull"]),
}


def format_series(series: str, node_id: int) -> str:
    name, *labels = series.split(",")
    job, zone = ("proxy", "c") if node_id == PROXY_ID else ("zonemeta", ZONES[node_id])
    labels += [f'job="{job}"', f'instance="{node_id}"', f'zone="{zone}"']
    return f"{name}{{{','.join(labels)}}}"


@pytest.mark.parametrize("name", CASES)
def test_firing_alerts(name: str, tmp_path: Path) -> None:
    nodes, expected = CASES[name]
    input_series = [
        {"series": format_series(series, node_id), "values": values}
        for node_id, samples in (dict.fromkeys(ZONES, HEALTHY) | nodes).items()
        for series, values in samples.items()
    ]
    check = {
        "expr": 'max by (alertname) (max_over_time(ALERTS{alertstate="firing"}[10m]))',
        "eval_time": "9m",
        "exp_samples": [{"labels": f'{{alertname="Zonemeta{alert}"}}', "value": 1} for alert in expected],
    }
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [check]}
    path = tmp_path / "test.json"
    # As in a server, most evaluations fall between two scrapes.
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "evaluation_interval": "15s", "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
