# Three alerts never fired with the runbook's Prometheus configuration

**Found by** an independent model-run test of the operator's tools, in Prometheus 2.34.

**Symptom.** Every put got `insufficient_storage` for four minutes, and `ZonemetaDiskFull` did not fire. It did with a scrape every 15 s.

**Cause.** The runbook sets no `scrape_interval`, whose default is one minute. `rate` needs two samples, and this rule, `ZonemetaOverloaded` and
`ZonemetaSlowWrites` gave it a range of one minute.

**Fix.** The ranges are three minutes.

**Cost.** These alerts end two minutes later. A burst of over two minutes can now outlast `for: 5m`.

**Test.** `native_overload` and `slow_writes` in [`test_alerts.py`](../../tools/alerts/test_alerts.py). `full_disk` passes without the fix too, because promtool
evaluates at the exact time of a sample, when the range has two.
