# A bucket that was created again after a recovery passed the floor of an export

From cluster version 7 on, [recovery epochs](../recovery-epochs.md) replace this design and its tests.

**Found by** an independent model-run review of the fixes to versions, and shown on the controller's state machine.

A bucket was exported and deleted, the controller was recovered, and the name was used again. That bucket started just above 2^45, where a
restore of the export starts too, so both assigned the same versions.

**Cause.** The recovery's skip for a lost bucket equalled the export's margin.

**Fix.** The skip is 2^44 + 2^43. A lost bucket's imports and the recoveries of its shards add 2^44 together, not each, so that still exceeds its versions.

**What remains.** An export cannot bound a later bucket of its source, which may have any floor. Without a floor, two steps of 2^44 pass the
margin: two recoveries while the name is deleted, or a recovery of the successor of a bucket that was recovered, had imported locations or is older than
`admin upgrade`. A larger margin would lower the number of successive restores, and would not help the exports that exist.
`known_issue_pass_floor_of_export_when_name_is_created_again_after_two_recoveries` shows it.

**A stale map is harmless.** The export reads the eras from one node's map. If that lacks every recovery, the floor is still 2^45 above the base, and
the bucket's versions stay below it until the controller's eighth era. Each era that the map lacks only uses up one of the seven later recoveries.

**Cost.** Lost recreations of one name may add 2^43 versions, not 2^44.

**Test.** `keep_bucket_that_is_recreated_after_recovery_below_floor_of_earlier_export`.

## Why no other skip or margin closes it

The floor is written before the source's future is known, so it is one value for all of these executions.

| After the export | The source's versions reach |
|---|---|
| The name is recreated with a floor | Almost 2^53 |
| It is recreated, imports up to its limit, and is lost in a recovery, n times | n times 2^44. Each survivor must skip that, because it cannot tell this from an execution in which nothing was lost |

Refusing these creations and imports would need the source to know of the export. An export is a listing with the read-only role, and 0.2.0 has written some already.

## A counter that 0.2.0 raised

A model's reading found that an import below cluster version 6 can raise the shard's whole counter to 2^44. A recovery added another 2^44 for lost imports, which passed the floor.

A recovery of the shard now leaves out what the counter has above 2^44 - 2^42, which is one more field in the unreleased row of the reconciliation
(`keep_recovered_shard_below_floor_of_export_after_import_of_previous_release`).

A recovery of the controller cannot. A lost recreation starts at that counter and adds it again, so it has reached 2^45. Its survivor has the same state as one that lost nothing and must stay below 2^45.
Here the cluster's own versions win. `known_issue_pass_floor_of_export_when_controller_is_recovered_after_import_of_previous_release` shows it.

## An export of a cluster that was recovered before

A model's reading found that the [clock's skip](unknown-recovery-repeats-versions.md) of about 2^41 per era passes the floor from the fifth era on. A test then showed it from the second: a recovery raises a deleted name to
2^44 + 2^43 for every era, but the floor added only 2^41 for each. So one recovery after the export sufficed.

**Fix** ([`reconciliation.rs`](../../crates/protocol/src/reconciliation.rs)). The floor adds another 2^41 for each era of the controller, and is at least 2^45 times the next era. The executions above remain.

**Cost.** Higher versions after a restore from a recovered cluster. The export of any other is unchanged.

**Test.** `keep_recreated_bucket_below_floor_of_export_from_recovered_cluster`.
