# Before the upgrade, a deletion removed a put that a recovered shard had acknowledged

**Found by** reading, in a model-run review. It was then reproduced on three processes.

- **Symptom.** At cluster version 5, a `delete_bucket` fenced a shard and found it empty. The shard was recovered from a voter without the fence, and
  acknowledged a put. The deletion then committed on its earlier result. A shard that had lost a tombstone likewise took puts from clients that had cached the bucket.
- **Cause.** Only the [reconciliation](recover-revives-deleted-bucket.md) restored fences and tombstones, and version 5 has none.
- **Fix.** `admin recover` asks each survivor for its cluster version. Below 6, it reads the catalog once the controller serves, and its order carries the state of
  each unfinished deletion and of each deleted bucket. The survivor writes them with the recovered replica, as rows that 0.2.0 reads. An attempt that begins after that read
  can only fence the recovered shard.
- **Rejected.** Fencing after the recovery leaves a window. Aborting the attempt reports `bucket_not_empty` for an empty bucket, and is too late for a decided one.
  A shard that waits for the controller would wait after every failover, because version 5 has no row that records the answer.
- **Cost.** At version 5, an object shard's recovery waits up to 60 s for the controller and then fails, unless no replica of the controller survives.
  There are two new requests, which only upgraded nodes receive.
- **Release 0.2.0.** A survivor, a proxy or a command line of that release passed no deletions, so the bug remained there. The command now asks every survivor of an object shard
  for its version before its first waiver or order, and fails if one cannot answer. At version 5, a node refuses the order of 0.2.0 for an object shard.
  The operator must therefore install this release on the survivors first, which changes no format. The controller's recovery alone still works with 0.2.0.
- **Limit.** An order has at most 10,000 deletions, the unfinished ones first, and none of a purged bucket, whose stripes the catalog no longer knows.
  The command's notice to upgrade covers those, and the buckets that a recovery of the controller loses.
- **Tests.** `acknowledge_no_put_after_recovery_during_deletion_at_cluster_version_5`, for an undecided, a committed and a finished deletion,
  `write_fence_of_order_to_parent_and_to_child_of_missed_split`, `refuse_recovery_of_object_shard_by_previous_release` and
  `refuse_order_of_previous_release_for_object_shard_at_cluster_version_5`.
  `known_issue_acknowledge_put_to_purged_bucket_at_cluster_version_5` shows the limit, and is expected to fail.
