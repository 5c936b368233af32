# No critical alert fired for a shard without a running voter

**Found by** an independent model-run test of the alert rules, in Prometheus 2.42.

**Symptom.** On 24 nodes, the three voters of two shards were down, one per zone. `status` showed that the shards had no leader, but
`ZonemetaShardsUnavailable` did not fire. Neither did it for the three voters of the controller.

**Cause.** The rule summed `zonemeta_leaderless_replicas`, which only a running voter reports. On nine nodes, some other shard had always
lost two voters, which hid that. On 63 nodes, no two of the 84 sets of voters shared two nodes.

**Fix.** The controller's leader exposes `zonemeta_unreported_shards`, and every node `zonemeta_controller_silent`. The rule also fires on
the first, and if most nodes have the second.

**Rejected.** Comparing `sum(zonemeta_leaders)` with the number of shards needs no controller. But nodes are scraped at different times, so
each leader that moves can be missed, and a node that only Prometheus cannot reach would raise a critical alert.

**Cost.** One lookup per shard at each plan. In a large idle cluster, the alert takes up to two report intervals longer.

**Test.** `expose_shards_that_have_no_running_voter` in [`monitoring.rs`](../../crates/cli/tests/end_to_end/monitoring.rs).
