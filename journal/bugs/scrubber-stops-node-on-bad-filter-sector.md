# The scrubber stopped a node whose index or filter was unreadable

Found by an independent model-run test of the storage.

## How it showed

With a table's last sector unreadable under btrfs, the node exited about 18 s after each start.

## Cause

The scrubber rewrites damaged metadata in place. For part of a page the kernel must read the page first, which failed,
and every error of the scrubber was fatal.

## Fix

No row depends on that write, so its failure is logged, `ENOSPC` included. Truncating the file first would avoid the
read, but a momentary error could then destroy good metadata.

The opposite mistake was nearby: an error of `statvfs` ended the flush thread without stopping the node. It is now
recorded like any failure of that thread.

## Cost

Until a merge replaces the table, each start recomputes its index from the blocks.

## Test

`finish_scrub_that_cannot_rewrite_unreadable_metadata` and
`record_failure_when_the_idle_flush_thread_cannot_measure_the_free_space`.
