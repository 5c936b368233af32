# Reads that miss every cache

## Problem

Three one-core nodes with 512 MiB held 15M records each, on ext4 and loop devices over a tmpfs. They ran the mix of `production.toml` with
18 clients, without TLS, and lost a zone at 8 s. The figures are the survivors' from 16 to 30 s. The virtual machine had a load average of 30 to 40.

| Offered per core | Served | µs per operation | Of those on the read pool | Device reads; bytes per operation | Context switches/s |
|--:|--:|--:|--:|---|--:|
| 12,000 | 11,984 | 49.5 | 17.8 | 0.68; 5,226 | 5,186 |
| 17,000 | 12,049 | 51.1 | 24.9 | 0.81; 6,017 | 8,855 |
| 17,000 | 11,287 | 53.9 | 26.5 | 0.87; 6,502 | 9,581 |

## What a cache in the process can save

A C program read 3,800 bytes at random offsets of 256 MiB that were in memory. The figures are µs of CPU time, in three runs.

| Method | CPU |
|---|---|
| `cachestat` and `preadv2` | 1.51, 1.51, 1.51 |
| `preadv2` | 1.13, 1.14, 1.14 |
| A copy from anonymous memory | 0.52, 0.56, 0.54 |
| Filling a page of that memory, with `MADV_FREE` | 2.05, 2.04, 2.02 |

Replacing the page cache thus saves only about 1 µs per hit. It must gain by choosing what to keep. It must also stay reclaimable, because
the other budgets of a small node [add up to all of its memory](zone-loss-exceeds-cgroup.md).

## Design

None of this is built or measured.

| Part | Design | Reason |
|---|---|---|
| Resumable reads | `get_cached` and `scan_cached` add their misses to a set of pinned blocks that the request's job owns. The host reads them, and resumes the job on the worker. A lookup resumes in its block | No shared limit discards a result, and no filter or index is searched twice |
| Failures | After an error, a short read or a failed checksum, the job goes to the read pool. So does one with large blocks, or without io_uring | Only the blocking path classifies errors |
| The ring | `DEFER_TASKRUN`, with the worker's eventfd. Buffers are allocated at submission, and resumed jobs go first. The I/O scheduler gets the age of the oldest unfinished read | A hung disk pins little memory, and a long round does not count as a slow disk |
| Aligned blocks | The writer predicts a block's stored size from its predecessor's, ends it before a page boundary, and pads it before the trailer. Snapshot chunks do the same | By reading, the decoders ignore trailing bytes in plain and packed blocks, so this needs no new format. LZ4 blocks cannot be padded |
| Cache | Chunks of tables in anonymous memory, filled by flushes and merges, and kept by their reads per byte. Each is marked `MADV_FREE`. A reader verifies its copy of a block, and a mismatch is a miss | The kernel can reclaim it as it does the page cache. Polling the resident size would be too slow for a burst |
| Listings | Request the blocks of all runs at once, with adjacent ones in one read, and cache the small runs | 16 stripes need at least 16 blocks |
