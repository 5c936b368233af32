# The S3 gateway's collector deleted a file that a record referenced

Found by an independent model-run test of the clients.

## How it showed

Another application trimmed an object to the first half of its blob. zonemeta listed the second half as garbage, and the
collector deleted the whole file.

## Cause

The collector ignored `offset` and `length`.

## Fix

It records each released range durably, and deletes the file once they cover it. Skipping partial ranges would leak the
file, because its remainder is a partial range too. Punching holes frees only whole pages, and does not tell when the
last byte is gone.

## Cost

A partly released blob keeps its whole size until the rest is released.

## Test

`test_collector_deletes_blob_only_after_its_last_range`.
