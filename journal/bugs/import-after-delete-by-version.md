# An import undid a delete that named its version

**Found by** an independent model-run test of the object model. After `delete_object` with `version` in an unversioned bucket, an
older record with other locations was imported, while `get_outcome` still reported the delete.

**Cause.** The import inferred deletes from the key's outcome rows. This delete keeps its outcome in a garbage row.

**Fix.** The import reads [tombstones](import-of-collected-bytes.md). Reading garbage rows as well would have kept the mirror image:
a delete of an absent version changes nothing, but its outcome made the import skip any other version silently.

For a key without tombstones, outcomes in both families still count, since 0.2.0 may have executed the delete. They cannot show
what the write was, so the import is refused, not skipped.

**Other places.** Deduplication, the only other reader of outcomes, reads both families.

**Cost.** That of the tombstones.

**Tests.** `skip_a_record_that_is_older_than_a_delete_by_version`, `import_a_record_after_a_delete_of_another_absent_version`,
`refuse_a_record_that_is_older_than_a_delete_without_a_tombstone`.
