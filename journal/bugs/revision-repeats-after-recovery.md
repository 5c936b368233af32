# After a recovery, a relocation repeated the revision of an import

**Found by** an independent model-run review of the fixes to versions.

In a recovered cluster, a record was imported and relocated, and its next version was imported. Two relocations with the same
`if_revision` then both succeeded, because the first left the revision unchanged. 0.2.0 refused the second.

**Cause.** Such an import takes the next revision, and added the difference to its stripe's offset. The shard uses
[the larger](restore-below-recovered-versions.md) of that offset and the recovery's, so the addition had no effect.

**Fix.** The import sets the stripe's offset from its revision.

**Other places.** Below cluster version 6, an import raises the shard's counter, which is always added. A deletion's report takes the same maximum.

**Cost.** None.

**Test.** `assign_revisions_above_import_that_replaced_relocated_record_after_recovery`.
