# `import --range` restored a deleted bucket's objects into its successor

An independent model-run review of [that option](empty-shard-restore-undoes-deletes.md) found it by reading, and showed it on six nodes.

- **Symptom.** A bucket was emptied, deleted and created again after the export. The restore of an empty shard put the old bucket's objects into the new one.
- **Cause.** The filter looked up each bucket by its name alone.
- **Fix.** It ignores a bucket whose `version_floor` is neither the one that the export's line derives from, nor one that an import of that line sets. A successor
  of a bucket with objects has a higher floor. The command names each bucket that it ignores. It reads the `bucket` lines before `--start-line` too.
- **Limit.** The file has no bucket ID, and a further field would make 0.2.0 refuse it. The floor cannot identify a successor that is at or above the line's floor,
  or whose export would have the same floor, as after a recovery of the controller. Creation times were rejected: a resumed export has buckets that are newer than
  its header, and a wrong clock would leave objects unrestored.
- **Tests.** `restore_no_object_of_a_deleted_bucket_into_its_successor_with_a_range`, `distinguish_recreated_bucket_from_exported_and_restored_ones`.
