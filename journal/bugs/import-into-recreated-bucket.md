# Imports were validated against a deleted bucket's options

**Found by** an independent model-run test of the object model. After a bucket was recreated with versioning or a higher floor, imports
of markers or high versions got `invalid_argument`, with a request ID or at a node that had cached the old bucket.

**Cause.** Such a write visits the deleted bucket first. Its shard checked the import against that bucket's options before it
looked at the bucket's state, so the client never got the `BucketDeleted` that sends it on.

**Fix.** The check is now among the rejections that follow deduplication and the bucket's state.

**Other places.** No other check in `validate_request` reads an option of the bucket.

**Cost.** None. **Test.** `report_a_deleted_bucket_before_checking_an_import_against_its_options`.
