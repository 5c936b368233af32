# A recovered shard served a record of a bucket whose deletion was decided

**Found by** the simulator, with seed 31514 at `14c4605`.

**Symptom.** A key was deleted, and the controller decided the deletion of its empty bucket. The key's shard then lost its quorum, and was recovered from a voter that had neither the delete nor the fence.
One get returned the record, and the next found no bucket.

**Cause.** The [reconciliation](recover-splits-bucket.md) carried the bucket's tombstone. Reads ignore a tombstone in flight, because the bucket is then empty, which is not true after a recovery.
[An earlier fix](reconciliation-reopens-deleted-bucket.md) covered only the buckets whose deletion had finished.

**Fix.** Reads count every tombstone up to the reconciliation's proposal as applied. The request holds only committed state of the catalog.

**Other places.** Listings and version reads use the same check. A deletion that is still undecided at the recovery had [a similar bug](deletion-removes-reappeared-record.md).

**Cost.** None.

**Test.** `reject_reads_of_bucket_with_decided_deletion_while_reconciliation_is_in_flight` returns the record without the fix. The seed passes with it.
