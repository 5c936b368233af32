# A cut link between two zones fired `ZonemetaShardsUnavailable`

**Found by** an independent model-run test, on six processes.

**Symptom.** With only the link between zones a and b cut, the alert's expression was true for the 87 s observed. Every put succeeded.

**Cause.** The rule took a ready voter that hears no leader for a shard without one. That leader had its quorum through zone c.

**Fix.** The rule uses only the controller's count of shards without a reporting leader. Reports are relayed around a cut link.

**Elsewhere.** The controller counted as lost if over half of the nodes did not hear it, which an isolated zone with most of the nodes also causes. And hung nodes, whose gauge stays 0, hid its loss.
It now counts as lost if no ready node hears it.

**Cost.** If Prometheus cannot scrape the controller's leader, only `ZonemetaNodeDown` fires for a shard without a leader.

**Tests.** The cases `cut_link`, `isolated_majority_of_nodes` and `leaderless_controller_beside_hung_nodes` of `tools/alerts/test_alerts.py`.

**An independent model-run test** evaluated the expression on the metrics of six processes. It was false with a cut link and with the controller's zone isolated, and true for shards without voters and for a lost controller.
The changed cases are as strict as before: `leaderless_shard` required the false alert, and both true alerts have a case.
