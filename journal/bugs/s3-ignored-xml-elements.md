# The S3 gateway ignored unknown XML elements

Found by an independent model-run test of the clients.

## How it showed

A completion with one `<Part>` and one `<part>` succeeded, and the second part became garbage. `DeleteObjects` skipped an
`<object>` in the same way. `CreateBucket` still dropped tags that were spelled `<Tags >`, and the type of a directory bucket.

## Cause

s3s skips every unknown child of the root element. The earlier fix for tags searched the body for one string.

## Fix

The gateway parses the body, and each operation lists the children that it evaluates. Any other is `NotImplemented`.
This replaces the searches for tags and CDATA sections.

## Cost

An XML body is parsed once more.

## Test

`test_completion_with_unknown_element_keeps_the_upload_open`, `test_bucket_with_unsupported_element_is_not_created` and
`test_request_that_is_not_understood_changes_nothing`.
