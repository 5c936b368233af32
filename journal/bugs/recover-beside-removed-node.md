# `admin recover` gave the wrong advice beside a decommissioned node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Node 5 was decommissioned while node 3 was down, and kept running. Nodes 1 and 2 were lost, and node 3 returned. Every `admin recover` failed
with "nodes 5 are running", and advised another host, a longer timeout or `admin add-node`. None of these can help.

**Cause.** Node 3 still shared a shard with node 5 and heard it. The command asks only registered nodes.

**Fix.** The message and the manual say to stop decommissioned nodes. The refusal stays: a node whose registration an earlier recovery has lost looks
the same, and may have the most advanced log.

**Test.** `refuse_survey_that_lacks_live_node` in [`recovery/mod.rs`](../../crates/client/src/recovery/mod.rs) checks the advice.
