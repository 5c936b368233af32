# A bucket was deleted as empty after a get had returned a record

Suspected by reading during [an earlier fix](reconciliation-serves-deleted-record.md). An independent model-run review showed it on six nodes.

- **Symptom.** `bucket delete --timeout 300s` fenced a shard, and was paused. The shard lost its quorum, and was recovered from a voter that lacked the
  delete of its last key. A get returned that record. The command then continued and exited with 0, and the record was gone with its bucket.
- **Cause.** The reconciliation restored the fence, but a fence blocks only writes. The controller accepts a result of "empty" for as long as the attempt is undecided.
- **Fix.** A shard that was ever recovered answers reads of a fenced bucket with `retry_later`. If the attempt commits, the record was never visible. If it
  aborts, the record reappears and the deletion fails. The rule depends only on the descriptor and the stored fence, so it survives failovers and splits.
- **Rejected.** A new attempt after each recovery: clients take a higher attempt for an abort, and would report `bucket_not_empty` for an empty bucket.
- **Cost.** On such shards, reads wait for each later deletion of their bucket, which begins only if the bucket was empty. No format changed.
- **Test.** `reject_reads_of_reappeared_record_until_deletion_is_decided`.
