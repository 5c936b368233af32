# A backup stayed restorable after a restored cluster had begun to collect

**Found by** an independent model-run test.

**Symptom.** After `retire-source`, a restore or an import into a third cluster succeeded, although the second one lists the bytes of deleted keys as garbage.

**Cause.** Only the restored cluster knew of the command.

**Fix.** A restore stores the path of the source's inventory beside the target's. `retire-source` records the release of the last possible `recovery` hold there, which release 0.4.0 also takes for that of all earlier holds.
A new field would have made the inventory unreadable after a rollback.

**In the source.** The check first ignored that record where the cluster still listed the backup's hold, as the source does. It also exempted every cluster with any released `restore-` hold, such as one that
had retired a different source. Now only a cluster that has restored this very backup is exempt, because its hold names the buckets to refuse.

**Cost.** After `retire-source` in a drill, the source's backups need `--assume-bytes-exist`, and `backup` exits with 4 after it has written its files. A lost or read-only inventory gets only a warning.

**Test.** `expire_the_cursors_of_the_source_and_refuse_its_backup_after_its_retirement`.
