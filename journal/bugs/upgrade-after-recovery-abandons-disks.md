# An upgraded leader made the nodes of 0.3.0 abandon their disks

**Found by** an independent model-run test of the rolling upgrade, on a cluster that 0.3.0 had once recovered. After a rollback or the loss of the upgraded zone, 0 of 800 objects were readable.

**Cause.** Three mistakes met.

1. `merge_signed_versioning` had no version check, and a recovery by 0.3.0 satisfies its condition for good. The first versioned write stored a descriptor with a tagged suffix at cluster version 6.
2. Only callers checked the version, and no encoder did. The simulator's recovery raises the version, so no run had that state.
3. Every decode error counted as corruption. A replicated row that one replica cannot decode is on all of them, so all abandoned their disks.

**Fix.**

1. The merge waits for version 7. No bucket update exists before that, so there is nothing to restore.
2. `encode_stored` records each `Tagged` value, and the service checks that after each call of a state machine. At version 6 it proposes nothing more, and is replaced. The simulator fails on that.
3. Data with a valid checksum that does not decode is `StorageError::Undecodable`. It fails a read, replaces a state machine or [quarantines](diverged-shard-crashes-node.md) a replica. At a start it ends the process. It never abandons a disk.

The check found a second writer at once, in 2% of the seeds: a shard entered its first recovery epoch before its node had stored version 7. It now ignores that request, which the controller repeats.

**Tests.** `store_no_settings_from_signed_write_at_version_6`, `keep_disks_and_serve_other_keys_beside_undecodable_row`, and `scripts/check-upgrade` with the real 0.3.0.

**Cost.** A row that only one replica has wrong, as after a memory error before its checksum, no longer rebuilds that node by itself. `zonemeta_failed_replicas` and `admin verify` show it.
If 0.4.0 has already written such a descriptor at version 6, that shard refuses to rewrite it, for a split or a deletion, until `admin upgrade`.
