# A second recovery repeated the versions of one that no running node knew

**Found by** an independent model-run review of the recovery's fixes. [Both recoveries get one era](earlier-recovery-supersedes-later.md), so both
added the same constant to the survivor's counter, and two puts of one key got the same version.

**Fix.** A reconciliation raises the versions of existing buckets to what the shard would have reached at 10,000 writes per second since its time
started. Both survivors have that start, so the later recovery is above all that the earlier one assigned at that rate. The difference is part of the
reconciliation's offset, not of the counter, so a name pays for it once. It is limited to 2^41 - 2^39, so that no clock can use up the floor of an export.

A skip from the survivor's last write was rejected: if the first survivor lagged more than the second, its skip is the larger.

**What remains.** Without a clock, the two recoveries cannot be ordered. So versions can repeat if the clocks are wrong by the time between them,
above that rate, after five years, and at cluster version 5. The controller still repeats bucket IDs, shard IDs and the bases of new buckets. A bucket ID
has 32 bits, and five years have 2^25 intervals of 5 s, which would leave 128 creations for each and none for a later era.
`known_issue_repeat_bucket_ids_of_recovery_that_no_running_node_knows` shows it.

**Cost.** One field in the reconciliation's row, from cluster version 6.

**Tests.** `repeat_no_version_of_recovery_that_no_running_node_knows`, `assign_versions_above_those_of_earlier_recovery_into_same_era`,
`increase_versions_across_reconciliations_whatever_the_clocks_show`.
