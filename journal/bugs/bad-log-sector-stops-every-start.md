# An unreadable sector in the log or the identity file failed every start

Found by an independent model-run test of the storage.

## How it showed

With one bit flipped under btrfs, the node exited with `Input/output error` at each start.

## Cause

Reads of whole files, and opening a table, did not classify `EIO` as damage.

## Fix

They do now, and the start follows the rule for [read errors](read-error-at-start-abandons-disk.md). The suggested fix,
to abandon the disk at once, would have let one momentary error on two nodes lose the quorum. An unreadable `map` is
ignored, and an unreadable `cluster-version` is replaced without a rebuild.

## Cost

A bad sector in the unused end of a log segment causes a rebuild too, because the node cannot tell that it held no
batch.

## Test

`give_up_only_what_an_unreadable_file_requires`.
