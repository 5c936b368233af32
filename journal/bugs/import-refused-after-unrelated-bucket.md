# Any deleted bucket of the name made a restore refuse every object

**Found by** an independent model-run test of the object model. After a smoke test with versions 1 and 2, an export's version 5,000,000 was refused.

**Cause.** The shard compared the version with the new bucket's base, which includes the export's floor of 2^45.

**Fix.** The client sets `is_recreated` only for an import whose version a deleted bucket can have held.

**The opposite error.** The reference model of imports then found collected bytes in a recreated bucket, at seed 457. The deleted bucket had imported
version 10, and the source's version 20 kept its bytes. A bucket that an import creates is above all of its source's versions, but one that
exists already is not. A bucket with a base below [2^44 + 2^40](lost-recreation-lowers-versions.md) that has imported locations therefore reports that counter at its deletion. That happens once per name.

That was not enough: see [recreated-bucket-imports-collected-bytes.md](recreated-bucket-imports-collected-bytes.md).

**Cost.** After a bucket that imported locations, the name's versions continue above that value.

**Tests.** `restore_versions_that_a_deleted_bucket_cannot_have_held`, `refuse_a_later_version_with_bytes_that_a_deleted_bucket_had_imported`.
