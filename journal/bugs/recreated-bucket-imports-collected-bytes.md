# A recreated bucket imported its predecessor's collected bytes

**Found by** an independent model-run test of the fixes to imports. A cluster imported an export, deleted and collected a key, and deleted the bucket.
A later export had the same bytes in a version above 2^45, because its source had been restored meanwhile. The import exited with 0. 0.2.0 refused it.

**Cause.** Tombstones end with their bucket, and the successor refused only the versions up to the deleted bucket's. That assumed a bound on the
source's later versions. A restore, a recovery or a floor of the source exceeds any bound.

**Fix.** A flag in the catalog seemed to need a new format, but the catalog already has one: each deleted bucket that imported locations ends at version [2^44 + 2^40](lost-recreation-lowers-versions.md)
or above. After such a bucket, every import with locations needs `restore_deleted`. Raising the bound to the highest imported version plus 2^45 was
rejected, since a source with a high floor also exports low versions.

**Other places.** See [upgrade-forgets-imported-locations.md](upgrade-forgets-imported-locations.md). A bucket that wrote the bytes itself leaves no such mark. Its
successor accepted them from a cluster that was restored from it. Such versions are above 2^45, so those are now refused after any deleted bucket.

**Cost.** A deleted bucket that reached that version without any import causes the same refusals. They last as long as the name, also for the successor's own exports.

**Tests.** `refuse_any_version_with_locations_after_a_restored_bucket_was_deleted`,
`refuse_collected_bytes_of_a_deleted_bucket_from_a_cluster_that_was_restored_from_it`, and
`refuse_collected_bytes_of_a_deleted_bucket_with_the_floor_of_its_source`, which was an expected failure.
