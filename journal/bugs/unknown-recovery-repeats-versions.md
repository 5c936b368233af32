# A second recovery repeated the versions of one that no running node knew

From cluster version 7 on, [recovery epochs](../recovery-epochs.md) replace this design and its tests.

**Found by** an independent model-run review of the recovery's fixes. [Both recoveries get one era](earlier-recovery-supersedes-later.md), so both
added the same constant to the survivor's counter, and two puts of one key got the same version.

**Fix.** A reconciliation raises the versions of existing buckets to what the shard would have reached at 10,000 writes per second since its time
started. Both survivors have that start, so the later recovery is above all that the earlier one assigned at that rate. The difference is part of the
reconciliation's offset, not of the counter, so a name pays for it once. It is limited to 2^41 - 2^39, so that no clock can use up the floor of an export.

A skip from the survivor's last write was rejected: if the first survivor lagged more than the second, its skip is the larger.

**What remains.** Without a clock, the two recoveries cannot be ordered. So versions can repeat if the clocks are wrong by the time between them,
above that rate, after five years, and at cluster version 5.

**Cost.** One field in the reconciliation's row, from cluster version 6.

**Tests.** `repeat_no_version_of_recovery_that_no_running_node_knows`, `assign_versions_above_those_of_earlier_recovery_into_same_era`,
`increase_versions_across_reconciliations_whatever_the_clocks_show`.

## The controller's counters

The controller also repeated bucket IDs, shard IDs, the versions of its catalog and map, and the bases of new buckets.

**Fix** ([`recovery.rs`](../../crates/controller/src/recovery.rs)). Each starts, within its era, at a value that grows with the survivor's clock: per second by one bucket ID, 8,192 versions and 128 of the others.

**Wrong first version.** It added the clock to the IDs without widening the era. A recovery that did know of the previous one would then have needed a right clock too. Each of the first eight eras
now has 2^28 IDs for the clock, which wraps every 8.5 years from 2026.

**Why no more is possible.** Take a survivor with one disk, one clock reading and the same answers from wiped nodes. In one execution it is the first to recover the controller. In the other, another survivor did
so before, and every node that saw it is lost. The survivor assigns the same IDs in both, and the earlier one may have assigned any. Refusing would refuse every first recovery. A random start would make a
repetition unlikely, but unordered: shards reject a lost bucket by its ID being below the catalog's last. So IDs can repeat if the clocks are wrong by the time between the recoveries, above one creation per second between them,
from the ninth era, and at cluster version 5, where 0.2.0 may run the next recovery with its smaller skip. `known_issue_repeat_bucket_ids_of_recovery_at_the_same_clock_reading` shows the first.

**Cost.** The first eight recoveries use half of the bucket IDs. No format changed.

**Tests.** `repeat_no_id_or_version_of_recovery_that_no_running_node_knows`, `stay_in_era_and_below_floor_of_export_whatever_the_clock_shows`.
