"""Evaluates the queries of deploy/grafana-dashboard.json with promtool, on the series of a real node."""

import json
import subprocess
import urllib.request
from pathlib import Path

DASHBOARD = json.loads((Path(__file__).parents[2] / "deploy" / "grafana-dashboard.json").read_text())
VARIABLES = {"$job": "zonemeta", "$zone": ".*", "$__rate_interval": "4m"}
TARGET_LABELS = 'job="zonemeta",zone="a",instance="1"'


def scrape_series(http_address: str) -> list[str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{http_address}/metrics").read().decode().splitlines()
    series = (line.rsplit(" ", 1)[0].rstrip("}").partition("{") for line in [*lines, "up 1"] if line[0] != "#")
    return [f"{name}{{{TARGET_LABELS},{labels}}}" for name, _, labels in series]


def test_every_query_returns_the_labels_of_its_legend(cluster, tmp_path: Path) -> None:
    checks = []
    for target in (target for panel in DASHBOARD["panels"] for target in panel["targets"]):
        expression = target["expr"]
        for name, value in VARIABLES.items():
            expression = expression.replace(name, value)
        if target.get("legendFormat", "").startswith("{{"):
            label = target["legendFormat"].strip("{}")
            expression = f'({expression}) and on ({label}) {{{label}!=""}}'
        checks.append({"expr": f"group({expression})", "eval_time": "5m", "exp_samples": [{"value": 1}]})
    series = scrape_series(cluster.http_addresses[0])
    input_series = [{"series": name, "values": "1+60x5"} for name in series]
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": checks}
    path = tmp_path / "test.json"
    path.write_text(json.dumps({"tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
