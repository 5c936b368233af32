# `admin salvage` exited with 0 after omitting intact tables

**Found by** an independent model-run test. After a rollback to 0.3.0 and the loss of `manifest`, it exported 11,600 of 60,000 records, with the same warning as for a current copy.

**Cause.** The engine opened the outdated `manifest-copy`, and ignored the tables that it did not list.

**Fix.** Without an intact manifest, the command counts the tables that are newer than all listed ones, and exits with 1 after writing the export. That also covers the loss of both manifest files.

**Not done.** Exporting those tables. Only the manifest has their order, because a merge gives old rows a high table ID, so replaced and deleted records would win over current ones.

**Cost.** A table that was still being written when the node stopped causes the same exit status.

**Test.** `salvage_abandoned_and_damaged_disks_without_changing_them`.
