# `import --range` restored a deleted bucket's objects into its successor, or skipped a bucket

An independent model-run review of [that option](empty-shard-restore-undoes-deletes.md) found it by reading, and showed it on six nodes.

- **Symptom.** A bucket was emptied, deleted and created again after the export. The restore of an empty shard put the old bucket's objects into the new one.
- **Cause.** The filter looked up each bucket by its name alone, and the file had no other identity.
- **Failed attempt.** The first fix inferred a recreation from the `version_floor`. It still filled a successor with a high floor. It also took a bucket that
  an import had filled under a lower floor for a successor, skipped it and exited with 0, as it did for a bucket that never existed or that a recovery had lost.
- **Fix.** Format 2 of the export has each bucket's random `creation_token`, which the catalog has always stored. The import restores into a bucket with that token,
  and ignores a name whose deletion is recorded. It refuses every other bucket and exits with 4, until `--restore-bucket` or `--skip-bucket` decides.
- **Why the operator decides.** A successor that must stay empty and a bucket into which the file was imported can have equal catalog entries. Only the rows
  of the lost shard differed.
- **Rejected.** Bucket IDs repeat between clusters. Creation times: a resumed export has buckets that are newer than its header, and a wrong clock would leave
  objects unrestored. Restoring the versions above the current floor: the deleted bucket may have skipped such a version in favor of a newer write.
- **Cost.** 0.2.0 cannot read format 2, so `export` writes it only after `admin upgrade`. With format 1, each bucket in the range needs an option.
  An export makes one more status call, and `--range` one more call to the controller for each bucket.
- **Later.** A recreation while the command runs was [a separate bug](import-follows-recreation.md).
- **Tests.** `restore_no_object_of_a_deleted_bucket_into_its_successor_with_a_range`, `report_unrestored_range_of_existing_bucket_that_an_import_filled`,
  `report_unrestored_range_of_bucket_that_never_existed`,
  `export_format_1_before_upgrade_and_require_decision_for_its_range`, `skip_absent_bucket_only_if_its_deletion_is_recorded`.
