# The S3 gateway ignored the `x-amz-*` parameters of a presigned URL

Found by an independent model-run test of the clients.

## How it showed

A presigned put with `x-amz-copy-source` in its query made the destination an empty object. Metadata there was lost, and
a wrong checksum passed.

## Cause

s3s verifies these parameters as part of the signature, but does not turn them into headers.

## Fix

The [request filter](s3-unknown-subresource.md) refuses them. boto3's version 2 signatures repeat signed headers in the
query, so a parameter that equals a header of the request passes, and the header is checked.

## Cost

A presigner that moves metadata into the query gets `NotImplemented`.

## Test

`test_request_that_is_not_understood_changes_nothing`.
