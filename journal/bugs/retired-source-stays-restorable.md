# A backup stayed restorable after a restored cluster had begun to collect

**Found by** an independent model-run test.

**Symptom.** After `retire-source`, a restore or an import into a third cluster succeeded, although the second one lists the bytes of deleted keys as garbage.

**Cause.** Only the restored cluster knew of the command.

**Fix.** A restore stores the path of the source's inventory beside the target's. `retire-source` records the release of the last possible `recovery` hold there, which release 0.4.0 also takes for that of all earlier holds.
A new field would have made the inventory unreadable after a rollback.

**In the source.** The check first ignored that record where the cluster still listed the backup's hold, as the source does. It also exempted every cluster with any released `restore-` hold, such as one that
had retired a different source.

**Cost.** After `retire-source` in a drill, the source's backups need `--assume-bytes-exist`, and `backup` exits with 4 after it has written its files. A lost or read-only inventory gets only a warning.

**Test.** `expire_the_cursors_of_the_source_and_refuse_its_backup_after_its_retirement`.

## Other ways to collect

A second model-run test made a restore name collected bytes in four more ways.

| Way | Fix |
|---|---|
| A was restored into B and B into C, which retired only B | A restore also stores the sources of its source |
| `admin holds release`, or the API, released the restore's hold | The command records the retirement, and the API refuses |
| Two clusters restored one bucket each and retired the source. Each was exempt for the other's bucket | No cluster is exempt |
| After `zonemeta import`, `retire-source` recorded nothing | An import stores its source, and prints that step |

**Cost.** After `retire-source`, a restore of further buckets needs `--assume-bytes-exist`. The `retire-source` of 0.4.0 is refused.

**What remains.** An import takes no hold, so its target lists garbage without that command. The hold of a restore would close that, and was not built: an import often goes into a cluster that serves, from a source that keeps its other buckets.
Its garbage would then be held until the operator gives up all backups of that source. A retirement of single buckets would need a new field of the inventory.

**Tests.** [`retirement.rs`](../../crates/cli/tests/end_to_end/restore/retirement.rs).
