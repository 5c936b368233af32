# After a recovery had repeated a split, an import restored collected bytes

**Found by** an independent model-run test of the operator's tools.

Objects were exported and deleted, and their garbage was acknowledged. One voter then missed a split inside the stripe, and the shard
was recovered from it. An import restored all 8 objects, without `restore_deleted`.

**Cause.** A stripe's status and its record of collected bytes have a row at the start of each shard's part of it. A leader copies them
for the child before it splits. The recovery divided only the header.

**Fix.** It copies both rows in the same engine write. If it cannot read them, it refuses the order before it changes anything.

**Other places.** A bucket whose deletion the controller lost is [reopened](recover-splits-bucket.md), although the deletion has purged
its tombstones. Its stripes are now marked as having discarded them. A delete or an acknowledgement that the survivor itself lacks is a
lost write, and an import can undo it.

**Test.** `refuse_imports_into_reopened_bucket_also_in_child_of_missed_split`.
