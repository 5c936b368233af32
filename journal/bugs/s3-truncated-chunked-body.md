# The S3 gateway committed a truncated aws-chunked body

Found by an independent model-run test of the clients.

## How it showed

A body of 5 bytes that declared 10 replaced the object, with status 200. So did one without its declared checksum
trailer, and one with a wrong checksum whose declaration was in mixed case.

## Cause

s3s takes the end of the input for the last chunk, and does not enforce the declared length. The gateway verified a
checksum only if it had both computed and received it.

## Fix

The size must equal `x-amz-decoded-content-length`. Every declared or received checksum must have been compared.

## Cost

None.

## Test

`test_request_that_is_not_understood_changes_nothing`.
