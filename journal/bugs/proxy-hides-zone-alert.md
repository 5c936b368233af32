# A scraped proxy hid `ZonemetaZoneDown`

**Found by** a model-run review of [the change that made the alerts read readiness](alerts-misreport-isolated-node.md), with promtool.

**Symptom.** With a proxy that has the `zone` label of a stopped zone, only the warning `ZonemetaNodeDown` fired. A proxy that was not ready counted as a node.

**Cause.** Proxies export `zonemeta_ready` too, and the rules selected the job only for `up`.

**Fix.** Both rules select it for both metrics.

**Test.** `stopped_zone_with_ready_proxy` and `unready_proxy` in [`test_alerts.py`](../../tools/alerts/test_alerts.py).
