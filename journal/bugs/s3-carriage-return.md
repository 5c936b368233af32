# The S3 gateway listed a key with a carriage return under another name

Found by an independent model-run test of the clients.

## How it showed

`Icon\r` was listed as `Icon\n`, so rclone could not copy it back.

## Cause

s3s writes the character literally, and an XML parser must turn that into a line feed.

## Fix

Every XML response has it replaced by `&#13;`. Selecting responses by `Content-Type` would have changed stored XML
objects, so the rule is that XML is in memory and an object's content is a stream.

## Cost

One scan of each XML response.

## Test

`test_carriage_return_of_a_key_survives_xml`.
