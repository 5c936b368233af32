# The S3 gateway dropped the tags of a new bucket

Found by an independent model-run test of the clients.

## How it showed

`CreateBucket` with `Tags` in its configuration succeeded, although tags are documented as `NotImplemented`.

## Cause

s3s does not know the element, and skips it.

## Fix

The gateway refuses an XML body with that element. A key cannot cause this, because its `<` is escaped.

## Test

`test_bucket_with_tags_is_not_created`.
