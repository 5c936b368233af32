# A CDATA section made the S3 gateway delete another key

Found by an independent model-run test of the clients.

## How it showed

`DeleteObjects` with `<Key>R<![CDATA[&]]>D.jpg</Key>` deleted `RD.jpg`.

## Cause

s3s skips CDATA sections like comments.

## Fix

The gateway reads each XML body before s3s does, and refuses one with a CDATA section. Rewriting the section into
character references was rejected: it changes the bytes that the request's signature covers.

## Cost

Valid XML with CDATA is `NotImplemented`. boto3 sends none.

## Test

`test_request_that_is_not_understood_changes_nothing`.
