# An import or a restore forgot relocations, so a stale put undid one

**Found by** a model-run review of the documented assumptions.

**Symptom.** After a migration, a put of locations that were read before a relocation passed `if_version`. The record named released bytes.

**Cause.** Exports and backups had the packed record, without the fingerprints in its row.

**Fix.** A listing with content, and a scan that asks for them, return the encoded fingerprints, and an import merges them into its row. Export format 4 has them as `relocated_bytes`. In a backup they precede the packed record.
The change feed does not carry them: the [replay](../../crates/backup/src/versions.rs) derives those of later relocations with the shard's own functions.

**Rejected.** The fingerprint "any volume" for every imported revision needs no format, but plain overwrites would need `if_revision`. Bytes after the packed record would be refused by clients of 0.4.0.

**Cost.** Files from cluster version 8 need this release. Those from earlier versions have no fingerprints, except what a backup's changes imply. A page of `list_versions` with a relocated record uses the tagged encoding.

**Test.** `keep_relocations_and_expire_the_request_ids_of_the_source`.
