# The S3 gateway leaked an empty file when a client left

Found by an independent model-run test of the clients.

## How it showed

After a pause of the gateway, 3 to 52 files per 100 abandoned puts were neither referenced nor garbage.

## Cause

hyper dropped the request's future while a blocking task was creating the file, before the guard that deletes it
existed.

## Fix

The same task creates the file and its guard. Parts and copies use that function too.

## Cost

None.

## Test

`leave_no_file_of_a_creation_that_was_dropped`.
