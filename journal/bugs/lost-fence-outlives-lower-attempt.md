# Before the upgrade, a lost fence outlived a deletion attempt with a lower number

**Found by** reading, after one of 18 random recoveries in an independent model-run review had left three buckets refusing writes. That run was not repeated, so its cause is not confirmed.

- **Symptom.** At cluster version 5, a recovery of the controller lost attempt 3, which had fenced a shard. If the catalog had attempt 1 as unfinished, the bucket still refused writes after `admin recover`, without a warning.
  If attempt 1 deleted the bucket, a node that had cached it answered `no_such_key` for the objects of the next bucket of that name.
- **Cause.** A shard ignores the end of an attempt below its own. [The removal of lost fences](lost-deletion-keeps-fence.md) skipped buckets with an unfinished attempt, and deleted ones.
  It also gave up silently if a client began an attempt at the same time.
- **Fix.** The command finishes such an attempt itself, and repeats its check until the shards agree with the catalog. It then repeats the tombstones of each name that has changed since the recovery,
  under the shard's attempt if that is higher.
- **Cost.** One more listing of the catalog, and one request for each stripe of those deleted buckets, within the same 30 s.
- **Test.** `remove_fence_of_lost_deletion_above_attempt_of_catalog_at_cluster_version_5`.
