# Intact keys stayed unreadable after a few seconds of read errors

Found by an independent model-run test of the core.

## How it showed

Table reads returned `EIO` on all three nodes for 5 s. 40 s later, 7 of 8 keys were still unreadable, until a node
restarted.

## Cause

One failed read marked a block as damaged for the life of the process. Repair asks the peers for the same range at once,
so overlapping errors marked the same range everywhere.

## Fix

While a range awaits repair, a thread reads its blocks again, and clears those that are intact. A block must pass both a
direct and a cached read. The cached one alone would cancel the repair of a sector that the scrubber has found bad.

Clearing is wrong for a table that was opened without its index, since one damaged block there stands for many. Such a
table is replaced as a whole once its stored index is readable.

## Cost

One more thread, which uses at most a tenth of the time on bad sectors.

## Test

`read_every_row_again_after_read_errors_have_passed` and `read_rows_of_table_that_was_unreadable_at_the_start`.
