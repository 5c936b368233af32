# Before the upgrade, versions go backward when a recovery loses a bucket's recreation

**Found by** an independent model-run review of [an attempt to repeat lost deletions](lost-deletion-keeps-tombstone.md), on six real processes. The bug is older than that attempt, and open.

- **Symptom.** At cluster version 5, a recovery of the controller lost the deletion and the recreation of 12 buckets. A put then got a lower version than its key had had in the lost successor.
  That took either a bucket whose shards were recovered too and had kept no tombstone, or another `delete_bucket` and `create_bucket` before the upgrade.
- **Cause.** The catalog enters the recovery's era only in `start_reconciliation`, which needs version 6. Until then, no shard adds an offset to the versions of a bucket that exists again,
  and `create_bucket` continues from the deleted bucket's last version, as the lost successor did.
- **Why it is not fixed.** These changes were rejected by reading, and not built:

| Change | Why it fails |
|---|---|
| Give the shards the offset at version 5 | It is in a row that 0.2.0 does not read, so versions would fall whenever such a node leads the shard |
| Raise the bucket's `version_base` in the recovered catalog | Processes that have cached the bucket keep the old base, so puts through different nodes would alternate between low and high versions |
| Skip versions in `create_bucket` | A leader that runs 0.2.0 would not skip, and the bucket without a tombstone stays wrong. A skip at every recreation also [passes that of the next recovery](lost-recreation-lowers-versions.md) |

- **Remedy.** Run `admin upgrade` before writes, deletions and creations resume. `admin recover` says so, and now adds that a restart of all processes does not protect versions.
- **Tests.** `exceed_versions_of_successor_lost_at_version_5_after_upgrade` and, expected to fail, `known_issue_lower_versions_before_upgrade_in_bucket_that_exists_again` and
  `known_issue_lower_versions_before_upgrade_after_repeated_recreation`.
