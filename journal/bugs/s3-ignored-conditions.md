# The S3 gateway ignored `If-Range` and some conditions of writes

Found by an independent model-run test of the clients.

## How it showed

A download that resumed with `If-Range` joined halves of two objects. Puts and deletes ran despite
`If-Unmodified-Since`, and deletes despite `If-None-Match` or an empty `If-Match`. A list of ETags never matched.

## Cause

The gateway evaluated only the conditions that s3s parses for each operation, and s3s parses a list as one ETag.

## Fix

Gets evaluate `If-Range`, and lists of ETags. The [request filter](s3-unknown-subresource.md) refuses the other
conditions.

## Cost

`If-Range` with a date always returns the whole object, because two versions can share a second.

## Test

`test_range_and_etag_list_follow_the_current_etag` and `test_request_that_is_not_understood_changes_nothing`.
