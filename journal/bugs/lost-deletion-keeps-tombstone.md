# Before the upgrade, a bucket whose deletion was lost exists but refuses writes

**Found by** an independent model-run review of [the removal of lost fences](lost-deletion-keeps-fence.md), on real processes. The bug is open.

- **Symptom.** At cluster version 5, a recovery of the controller lost a `delete_bucket` that shards had committed. `create_bucket` answered `bucket_exists`, and listings and 17 of 20 puts failed.
- **Cause.** The catalog has the bucket, and shards have its tombstone, which only a reconciliation removes.
- **Failed attempt.** A tombstone proves that the deletion was committed, so `admin recover` repeated it as an ordinary new attempt. On six processes, the controller lost its quorum during random deletions
  of 16 buckets. Without the change, 3 of 5 runs left 2 to 9 buckets refusing writes. With it, 2 of 15 runs left one.
  A second model-run review then had the controller lose the bucket's recreation too. The next `create_bucket` succeeded and [skipped no versions](lost-successor-at-version-5.md):
  a key that had had version 501 got version 1. That wrong answer is worse than the outage, so the change was undone.
- **Rejected, by reading.** Committing the deletion without a new attempt would also lose the puts that recovered shards have acknowledged since. Overwriting the tombstone would reopen the bucket below the versions
  of a lost successor: the reconciliation prevents that with a version offset in a row that version 5 does not have.
- **Remedy.** The command names each such bucket and leaves it unchanged. `admin upgrade` reopens it.
- **Tests.** `prevent_recreation_of_bucket_with_lost_deletion_at_cluster_version_5`, which fails with the attempt, and, expected to fail, `known_issue_keep_tombstone_of_lost_deletion_at_cluster_version_5`.
