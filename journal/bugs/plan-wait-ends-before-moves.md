# `admin plan --wait` ended before added nodes had a replica

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three nodes were added to an idle cluster of 63 or 120, and started 20 s later. `admin plan --wait` exited with 0 after 4 s,
with no change planned and no replica on them. The moves began afterwards.

**Cause.** The registration ends a cluster's idleness for only 15 s. An added node counts as live from its second report, which the
controller then delayed by 50 ms per node. The next plan waited as long again, while the command waits for five statuses.

**Fix.** A report from a node that has not applied its registration yet counts as activity
([`planning.rs`](../../crates/controller/src/planning.rs)). The documentation had an older interval, of 25 ms per node.

**Cost.** 15 s of reports at the usual interval after an added node starts.

**Test.** `end_idle_delays_when_an_added_node_starts` in [`placement.rs`](../../crates/controller/tests/controller/placement.rs).
