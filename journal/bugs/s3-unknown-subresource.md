# The S3 gateway ran unknown operations as puts and deletes

Found by an independent model-run test of the clients.

## How it showed

boto3's `update_object_encryption` replaced the object by the request's XML, `delete_object_annotation` deleted it, and
`rename_object` left an empty one. Each got a success. So did a part without `partNumber`, which replaced the object.

## Cause

s3s routes a request with an unknown subresource to its method's default operation. The gateway checked only headers,
against a list of what to refuse, which also let wrong SHA-512 checksums pass.

## Fix

Each operation lists the query parameters and the significant headers that it evaluates. Anything else is
`NotImplemented`. One list for all operations would not do: `uploadId` is known, and still must not reach a put. A newer
s3s would have helped only until S3's next operation.

The checksum that boto3 sends with `DeleteObjects` had been ignored. Refusing it would have broken boto3, so it is
verified now. The storage class stays ignored, as documented.

## Cost

Headers that were ignored are refused, such as `x-amz-expected-bucket-owner` and the whole-object checksum or size of a
completion.

## Test

`test_request_that_is_not_understood_changes_nothing`. `test_chunked_and_managed_uploads_work`,
`test_presigned_url_works` and the rclone test guard ordinary use.
