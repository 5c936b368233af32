# No S3 client could upload in parts to a key with a control character

Found by an independent model-run test of the clients.

## How it showed

`rclone sync` failed on a large file with U+0001 in its name, and left an open upload that blocked the bucket's deletion.

## Cause

The responses to an upload's creation, listing and completion repeat its key. XML 1.0 cannot hold that character, not even as a
reference, and these operations have no `encoding-type`.

## Fix

These three responses omit such a key. The client already knows it.

## Cost

None.

## Test

`test_upload_of_key_that_xml_cannot_hold`.
