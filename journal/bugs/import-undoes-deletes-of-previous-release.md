# An import undid deletes of 0.2.0, and restored bytes that were collected under it

**Found by** independent model-run tests of the fixes to imports: [the deletes](import-undoes-deletes.md), and
[a bucket that 0.2.0 had recreated](upgrade-forgets-imported-locations.md).

**Cause.** 0.2.0 left no trace of either, and the shard took the absence of a tombstone for proof.

**Fix.** A shard that has stored a state at cluster version 5 records when it first led at version 6. A bucket that was created before that time, plus
the five minutes by which clocks may differ, refuses every import without `restore_deleted`. A bound on versions is not enough: a delete also stops a
higher version with an earlier time, and any version can hold the collected bytes. Marking the catalog's entries was rejected, since clients cache them for good.

The first fix left imports before `admin upgrade` as in 0.2.0, to keep restores into new buckets working there. They are now refused too, because 0.2.0 can
have led any shard at any time. A leader that runs 0.2.0 still executes an import by its own rules.

**Cost.** Imports into those buckets need `restore_deleted` for good, including the rest of one that runs during a rolling upgrade. Format: one number at
the end of the machine state, from cluster version 6.

**Tests.** `undo_no_delete_that_the_previous_release_executed`, `refuse_collected_bytes_in_a_bucket_that_the_previous_release_recreated`,
`import_into_a_bucket_that_was_created_after_the_upgrade`.
