# An import during an upgrade denied the writes of its source

**Found by** the model that wrote the [expiry of the source's request IDs](restored-cluster-denies-committed-writes.md), by reading.

**Symptom.** The imported bucket answered `not_committed` for a write that it had imported, on which an application deletes the bytes.

**Cause.** A controller of 0.3.0 or 0.4.0 drops `is_restored`, and their shard leaders ignore the descriptor's time. Below cluster version 8, either can run, or return by a rollback. Version 6 cannot store that time at all.

**Fix.** Below version 8, `zonemeta import` refuses an exported bucket that the catalog lacks, before its first write to it, and `zonemeta restore` refuses another cluster's backup, and a bucket that a recovery may have lost.
The cluster's own buckets keep their outcomes, and a file without a header has had no request IDs, so both are still imported.

**Rejected.** Checking the nodes' releases, which a rollback defeats. Verifying the catalog's bound after the creation, which covers neither an existing bucket nor a continued import.

**Cost.** Such an import or restore needs `admin upgrade` first. A new cluster starts at version 8.

**Tests.** `copy_no_other_cluster_into_one_that_can_run_an_earlier_release` and `restore_a_lost_or_foreign_bucket_only_after_the_upgrade`.
