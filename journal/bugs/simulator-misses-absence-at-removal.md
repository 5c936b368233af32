# The simulator waived no removed arbiter in a schedule without a final outage

**Found by** seed 1978 during other work, and diagnosed in an independent model-run review of the simulator's waivers.

**Symptom.** Node 4 is decommissioned amid partitions, while it is an arbiter of node 3. Node 3 then waits for it, which is [documented](../../docs/design/rollback.md#suspended-links) and ends with a waiver.
The simulated operator sent none, and the seed failed with `no recovery after the faults`.

**Cause.** The operator waives a removed arbiter only if [a node may have been absent at the removal](decommission-removes-needed-arbiter.md). That was recorded with the causes of other waits, and those only in schedules
that end with a zone's outage.

**Fix.** Every schedule records them. The record draws no random number, so it changes no schedule before a waiver.

**Test.** `allow_wait_for_removed_arbiter_only_after_a_fault_also_without_an_outage`. Seed 1978 failed without the fix and passes with it, on the commit where it was found. Later commits changed its schedule.
