# `admin salvage` replayed a former replica's log over newer rows

**Found by** an independent model-run test, on a recovery's survivor. The export lacked 100 of 200 records and had 100 deleted ones, with exit status 0.

**Cause.** A recovery replaces a replica without a tombstone. The salvage took the former ID for a replica that had applied nothing.

**Fix.** It keeps one log per shard, and skips the records of a lower replica ID. Without an engine, it finishes a replica's unconfirmed entries before its successor's first record.

**Test.** `apply_no_entry_of_a_replica_after_the_rows_of_its_successor`.
