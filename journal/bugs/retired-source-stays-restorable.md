# A backup stayed restorable after a restored cluster had begun to collect

**Found by** an independent model-run test.

**Symptom.** After `retire-source`, a restore or an import into a third cluster succeeded, although the second one lists the bytes of deleted keys as garbage.

**Cause.** Only the restored cluster knew of the command.

**Fix.** A restore stores the path of the source's inventory beside the target's. `retire-source` records the release of the last possible `recovery` hold there, which release 0.4.0 also takes for that of all earlier holds.
A new field would have made the inventory unreadable after a rollback.

**Cost.** After `retire-source` in a drill, the source's backups need `--assume-bytes-exist` elsewhere. A lost or read-only inventory gets only a warning, and a restore in the retired source itself is not refused.

**Test.** `expire_the_cursors_of_the_source_and_refuse_its_backup_after_its_retirement`.
