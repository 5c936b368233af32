# An import undid deletes of 0.2.0, and restored bytes that were collected under it

**Found by** independent model-run tests of the fixes to imports: [the deletes](import-undoes-deletes.md), and
[a bucket that 0.2.0 had recreated](upgrade-forgets-imported-locations.md).

**Cause.** 0.2.0 left no trace of either, and the shard took the absence of a tombstone for proof.

**Fix.** A shard that has stored a state at cluster version 5 records when it first led at version 6. A bucket that was created before that time, plus
the five minutes by which clocks may differ, refuses every import without `restore_deleted`. A bound on versions is not enough: a delete also stops a
higher version with an earlier time, and any version can hold the collected bytes. Marking the catalog's entries was rejected, since clients cache them for good.

**What remains.** Until `admin upgrade`, imports behave as in 0.2.0, which may still lead any shard and execute them itself. Refusing them there
would also refuse every restore into a new bucket. `known_issue_undo_a_delete_of_the_previous_release_before_the_upgrade` shows it.

**Cost.** Imports into those buckets need `restore_deleted` for good, including the rest of one that runs during the upgrade. Format: one number at
the end of the machine state, from cluster version 6.

**Tests.** `undo_no_delete_that_the_previous_release_executed`, `refuse_collected_bytes_in_a_bucket_that_the_previous_release_recreated`,
`import_into_a_bucket_that_was_created_after_the_upgrade`.
