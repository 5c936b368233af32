# The simulated operator did not see a wait that `status` names

**Found by** seed 1321, after the changes to [tails](../tail-starts.md).

**Symptom.** A node never became ready. It had been cut off while the only arbiter of three of its links was decommissioned, which is a [known wait](decommission-removes-needed-arbiter.md) that `admin waive` ends.

**Cause.** The fault was in the simulator. The node had no replica yet, only pending moves. `status` names the arbiter for those, but the simulated operator read only the replicas that exist.

**Fix** ([`outage.rs`](../../crates/simulator/src/outage.rs)). It reads both lists. The condition for a waiver is unchanged: the arbiter has left the map, and it or the node may have been absent then.

**Test.** That seed failed before the change, and passed after it with two waivers.

**An independent model's check,** by reading, found no wait that this newly excuses beyond the known issue. A node's status has the same list, and `status` shows its arbiter unless that is live,
while the simulated operator waives only one that is switched off. The new entries count only for a removed arbiter that it or the node was absent for, and never through the rule for unavailable shards.
