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
the other budgets of a small node [add up to all of its memory](bugs/zone-loss-exceeds-cgroup.md).

## What was built

| Part | Design | Reason |
|---|---|---|
| Resumable reads | `get_cached` and `scan_cached` add their misses to the `BlockReads` of the request's job. The worker's ring reads them, and the worker repeats the job | No shared limit discards a result, and no thread is woken. The simulator runs the same steps |
| Failures | After an error, a short read or a failed checksum, the job goes to the read pool. So does one with large blocks, or without io_uring | Only the blocking path classifies errors |
| The ring | `DEFER_TASKRUN` with the worker's eventfd, and 128 registered buffers that are reused. Resumed jobs go first. The I/O scheduler gets the age of the oldest unfinished read | A hung disk pins little memory, and a long round does not count as a slow disk |
| Aligned blocks | The writer predicts a block's stored size from its predecessor's, ends it before a page boundary, and pads it before the trailer. Snapshot chunks do the same | The decoders of every release ignore those bytes. LZ4 blocks cannot be padded |
| Lookups | A packed block is searched in place. Each file counts its consecutive hits or misses, and skips `cachestat` or the whole attempt accordingly | Most files are wholly cached, or not at all |
| The page cache | A start loads the newest runs of each partition, and a merge of old runs bypasses it | The tables with the highest IDs include merges of the oldest rows |
| Listings | All runs' blocks are requested at once, each with its successor if the scan's bounds reach it | One repetition fewer |

A repeated lookup searches the buffers, filters and index again. Resuming in its block would return a row of an earlier instant than the job's other reads.

## Measurements

Three one-core nodes held 15M records each, with the limits and the mix of `production.toml`, 60 clients and no TLS. Each run lasted 30 s, on a fresh copy of a
preload, and lost a zone from 6 to 27 s. The figures are a survivor's from 12 to 26 s. The cores were reserved, on a virtual machine with a load average of 40 to 120.
*Before* is `741c87de`. The other builds also have that day's new features, but no other speed work. No run had a violation.

| Build | Tables | Offered per core | Served | µs per operation | Device reads; bytes per operation | What binds |
|---|---|--:|---|---|---|---|
| Before | Unaligned | 20,000 | 14,004; 13,503; 14,543 | 40 to 41, of which 16 on the pool | 0.84 to 0.90; 6,100 to 6,600 | 128 MiB/s |
| Resumable reads and cheaper lookups | Unaligned | 20,000 | 14,634; 15,752 | 37; 35 | 0.73 to 0.78; 5,700 to 6,100 | 128 MiB/s |
| And aligned blocks | Aligned | 20,000 | 20,019, with a p99 of 230 ms | 29 | 0.77; 3,570 | 24,000 IOPS |
| The same | Aligned | 17,000 | All, with a p99 of 57; 43; 45 ms | 34 to 36 | 0.75; 3,480 | |
| And the changes to the page cache and listings | Aligned | 17,000 | All, with a p99 of 35; 41 ms | 34 to 35 | 0.70; 3,500 | |
| **All**, alternating with the next row | Aligned | 24,000 | **23,016; 22,775; 22,757** | 26 | 0.69; 3,300 | 24,000 IOPS |
| Before | Unaligned | 24,000 | 14,409; 14,330; 14,310 | 40 to 41 | 0.85; 6,200 | 128 MiB/s |

The p99 is that of writes in the median second. Saturation is far above the rate that meets the target. Changes that share a row were not timed apart.

With TLS and 1,800 clients at 9,200, in three alternating pairs, that p99 was 22, 24 and 23 ms, against 36, 29 and 31 ms. CPU time stayed at 59 to 62 µs, because batching adapts to it.
Reads rose from 0.70 to 0.72–0.74 per operation, and their bytes fell by a third. **All six runs missed the target** in the seconds after the zone's return, with a p99 of 160, 99 and 231 ms against 173, about 95 and 90 ms.

With io_uring denied by seccomp, 12,000 per core had a p99 of 24 ms against 31 ms, in one pair. An earlier run of the new build collapsed while the node's `core_speed` was halved; that was not explained further.

**Rollback.** Three nodes of the real 0.3.0 were loaded, then ran this build through a zone loss, then 0.3.0 again. Of the pages that this build had written, 71 to 94% per table were one block. Release 0.3.0 served,
merged and compared them without a violation or a damaged block.

## Wrong guesses and failures

- **The CPU binds.** It was the disk's 128 MiB/s, so removing the pool alone gained only about 8%. Alignment, which saves almost no CPU, gained the rest.
- **`IORING_SQ_TASKRUN` means that work remains.** The first version entered the kernel until the flag was clear, and a node stopped answering in both of its runs. By reading, another core can set the flag after the work has run.
  The loop is now bounded by the reads in flight, and no later run has stopped.
- **A chunk's last byte shows whether it is cached.** It shares a page with the metadata, which the start has just read, so a third of each small table stayed cold.

## What remains

The device's 24,000 IOPS allow 23,000 operations/s per core, and the CPU about 24,000.

| Option | Estimate |
|---|---|
| Cache the first page of popular listings per stripe, as `directory_cache.rs` does for prefixes | Scans are 19% of the CPU and about a third of the reads. 20 MB would hold a third of them |
| Read through the page cache on the ring | The pool's fallback needed 0.63 reads per operation instead of 0.70, in one run. Its CPU cost on the ring was not measured |
| A larger row cache, or a cache in the process | Not built. Popular rows are the newest, which the page cache holds more compactly |
| Cheaper merges | Not built. They take 1 to 4 µs per operation, and their profile is flat |
| Whole blocks in a rebuild | Not built. Random keys of newer runs fall into every old block, so each run would have to travel separately, and a staging accepts only ascending chunks |
