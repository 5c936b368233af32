# An export of a recreated bucket could not be imported

**Found by** an independent model-run test of the operator's tools, once. A bucket was recreated with versioning between an export and its
`--resume`. The file had delete markers below the line of an unversioned bucket.

**Cause.** The export writes a bucket's options once, and then lists by name. A running export had the same error. Without markers, the
import would have succeeded, and made the old versions' bytes garbage.

**Fix.** `--resume` compares the last bucket's line with the bucket, and starts that bucket again if they differ. A running export checks the
bucket's creation time after each page, and ends the bucket if it has changed. Only an empty bucket can be deleted, so no version that existed throughout is missing.

**Cost.** One call to the controller per page, so an export waits while the controller has no quorum.

**Test.** `export_a_bucket_again_that_was_recreated_before_the_resumption`.
