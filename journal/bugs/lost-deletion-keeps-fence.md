# Before the upgrade, a lost deletion left its bucket fenced

**Found by** the model-run review of [a related fence](stale-fence-refuses-writes.md).

- **Symptom.** At cluster version 5, a recovery of the controller lost a deletion attempt that had fenced shards. The bucket refused writes until `admin upgrade`.
- **Cause.** The catalog did not have the attempt, so nothing ended it. Sending its end alone is unsafe, because a client can begin an attempt with that number at the same time.
- **Fix.** After a recovery of the controller, `admin recover` asks the shards of every bucket for their attempt. If one is above the catalog's, it has the controller mark that attempt and
  the next as aborted, in one step that fails if a client has begun another. It then reopens the shards under the last number, which also supersedes a delayed tombstone of the lost attempt.
- **Cost.** One request for each stripe of each bucket, for at most 30 s. A `delete_bucket` of that bucket that runs at the same time can report `bucket_not_empty`, as it already could across such a recovery.
- **Limit.** The command only warns while a node runs 0.2.0.
- **Related.** The lost attempt can have left [a tombstone](lost-deletion-keeps-tombstone.md), or be [above an attempt of the catalog](lost-fence-outlives-lower-attempt.md).
- **Test.** `remove_fence_of_lost_deletion_at_cluster_version_5`.
