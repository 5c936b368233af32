# During a reconciliation, gets of existing objects returned `no_such_key`

**Found by** an independent model-run review of the recovery's fixes.

Buckets were deleted and created again, and one node had cached their first IDs. Its gets ran through `admin recover`, which lost
nothing. With followers that paused for 30 ms, 59 to 170 of 400 gets of acknowledged objects returned `no_such_key`. Without pauses, one did in three runs.

**Cause.** Reads ignore a tombstone in flight, because that bucket still exists. A [reconciliation](recover-splits-bucket.md) in flight
made every deleted ID look like that, also one whose tombstone was applied long ago. The shard then read the deleted bucket's rows.

**Fix.** Reads reject such an ID at once. The request holds only committed state of the catalog.

**Other places.** Listings and version reads use the same check. Writes, outcome lookups and a deletion's reports wait for the commit.

**Cost.** None.

**Test.** `reject_reads_of_deleted_bucket_while_reconciliation_is_in_flight`.
