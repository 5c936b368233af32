# A presigned put of the S3 gateway could copy any object

Found by an independent model-run test of the clients.

## How it showed

A presigned put that was sent with an added `x-amz-copy-source` copied an object of another bucket to its key.

## Cause

A version 4 signature covers only the headers that it lists. S3 refuses other `x-amz-*` headers, but s3s accepts them.

## Fix

The request filter refuses an `x-amz-*` header that the list omits, unless it only authenticates the request or describes its client.

## Cost

A client must sign the metadata and the checksums that it sends with a presigned URL, as for S3.

## Test

`test_unsigned_header_changes_nothing`.
