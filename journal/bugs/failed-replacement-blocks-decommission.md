# The failed target of a third copy's replacement could not be decommissioned

**Found by** an independent model-run test of [that replacement](decommission-waits-for-absent-voter.md#third-copies), on six processes.

**Symptom.** During a zone's outage, a node with third copies was decommissioned, and the target of their replacements was killed. The operator resumed the first node, and decommissioned the failed one.
After 50 s the command still printed "3 replicas remain, 0 moving", and named no cause.

**Cause.** The planner keeps a failed target in the descriptor, because the leader would drop the retained copy with it. It waited for another target, which a cluster of six lacks.

**Fix** ([`extra_copies.rs`](../../crates/placement/src/planner/extra_copies.rs)). If the target is being decommissioned and gets no successor in that round, the retained copy becomes the extra copy again.
That copies nothing, so it also works while repair is paused.

**Test.** `restore_retained_copy_if_failed_target_of_its_replacement_is_decommissioned`.
