# Before the upgrade, a bucket whose deletion was lost existed but refused writes

**Found by** an independent model-run review of [the removal of lost fences](lost-deletion-keeps-fence.md), on real processes.

- **Symptom.** At cluster version 5, a recovery of the controller lost a `delete_bucket` that shards had committed. `create_bucket` answered `bucket_exists`, and listings and 17 of 20 puts failed.
- **Cause.** The catalog had the bucket, and shards had its tombstone, which only a reconciliation removes.
- **Fix.** A tombstone proves that the deletion was committed, so `admin recover` repeats it, for that bucket ID, as an ordinary new attempt. That attempt checks again that the bucket is empty.
- **Cost.** At version 5 such a bucket is deleted, whereas at version 6 it exists again. The command names it.
- **Limit.** If a recovered shard has objects of the bucket, because it has lost their deletes or has acknowledged puts since, the attempt aborts. The command names the bucket, and only the upgrade reopens it.
  While a node runs 0.2.0, the command only warns.
- **Rejected, by reading.** Committing the deletion regardless would lose those puts. Overwriting the tombstone would reopen the bucket below the versions of a lost successor of its name:
  the reconciliation prevents that with a version offset in a row that version 5 does not have.
- **Check.** On six processes, the controller lost its quorum during random deletions of 16 buckets. Before the fix, 3 of 5 runs left 2 to 9 buckets refusing writes.
  With it, 2 of 15 runs left one, which the command named.
- **Tests.** `finish_lost_deletion_that_a_shard_has_committed_at_cluster_version_5`. `known_issue_keep_tombstone_of_lost_deletion_at_cluster_version_5` checks that the objects stay, and then shows the limit.
