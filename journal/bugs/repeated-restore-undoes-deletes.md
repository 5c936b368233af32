# A repeated restore undid acknowledged deletes

**Found by** an independent model-run test that killed and continued a restore into a cluster with traffic. Deleted keys returned. The documentation only advised against such traffic.

**Cause.** A restore imports with `restore_deleted`, because that needs no read of tombstones.

**Fix.** Its imports have the condition `IfNotDeleted`. The shard reads the key's tombstones only if its stripe has ever written one, so a restore into an empty bucket keeps the path of a put.

| Rejected | Why |
|---|---|
| Clear `restore_deleted` | Every import would take a read job, and a bucket whose name was used before would refuse them all |
| Clear it if the command finds traffic at its start | That misses a delete during the repetition |

**Cost.** A condition of cluster version 8. A stripe that has discarded its tombstones refuses the versions that it lacks, and the restore exits with 4.

**Tests.** `undo_no_delete_when_a_restore_is_repeated`, `undo_no_delete_in_a_repeated_restore` and `refuse_a_repeated_restore_once_the_tombstones_are_discarded`.
