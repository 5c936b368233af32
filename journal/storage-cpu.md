# Processor time of the engine and the read path

## Problem

With a zone down, a survivor of `production.toml` spent about 31% of its processor time on storage: lookups 7.5%, scans 6%, the ring and its copies 6%, merges and flushes 6%, the log 2.7%,
the write buffer 2%, and the collapse of huge pages 0.7%. No function of these had more than 1.5%.

## Method

Six one-core nodes ran `production.toml` for 30 s with TLS, 1,800 clients and 16,000 operations/s per core, and lost a zone at 4 s. Two survivors had one build and two the other, and a second run swapped them.
The virtual machine (Intel Xeon, without performance counters) was busy on its other cores. Each figure is a share of the samples of two survivors over 6 s. Positions differ in load, so a figure is compared with that of the
same nodes in the other run. **Each is one pair of runs.** Changes that landed together are told apart by the functions that they affect.

## The least cost

A survivor took about 40 µs per operation. A cache miss with its page walk costs 0.1 to 0.2 µs here.

| Work per operation | Least cost, estimated | Before | After |
|---|---|--:|--:|
| 0.66 device reads | 3 µs each in the kernel ([measured](uncached-reads.md#roofline)) with the copy: 2.0 µs | 2.2 | 2.0 |
| One lookup, and its repetition after a miss | Eight dependent misses, and a `preadv2` for a third: 1.8 µs | 4.1 | 3.5 |
| 0.058 scans | About eight runs of 2 µs, and 15 rows: 1.1 µs | 3.7 | 3.0 |
| Merges and flushes of 500 bytes | 2 ns per byte: 1.0 µs | 2.5 | 2.3 |

## Each change

| Change | Functions | Before, % | After, % | Decision |
|---|---|--:|--:|---|
| A cursor reads a packed block in place, in place of three copies and an unpacking | Scans | 7.7; 9.1 | 6.3; 7.6 | Kept. It includes their share of the next row |
| Threads keep 4 MiB of freed blocks of 1 to 512 KiB, and a merge reads ahead at most 148 KiB so that its buffers fit | Page faults and `madvise` | 1.8 | 0.6 | Kept. Faults fell from 6,000 to 1,200 per second |
| A full row cache admits one row in eight | Its insertions | 1.0 | 0.4 | Kept. Device reads did not change |
| The first head of every 16 index groups is stored apart, and the next level is prefetched | Index searches | 2.7 | 2.2 | Kept |
| A repeated lookup first searches the block that it has waited for | Index searches | 2.2 | 1.7 | Kept |
| The ring copies a task's blocks just before it runs | The ring's copies and allocations | | | Kept; not told apart |
| Only heap regions that may be collapsed or have added pages are sampled | That thread | 0.64 | 0.30 | Kept. It takes up to 1.3% while the kernel lacks free huge pages |
| Merges and snapshots read with `O_DIRECT`, small merges combine up to 4 MiB, and the packer copies a value once | Merges | 3.25 | 2.9 | Kept |
| A run holds the address of its filter | The filters' prefetch | 0.74 | 0.83 | **Removed**: the prefetches themselves wait |
| `cachestat` is skipped after 32 hits in a row, in place of 256 | `cachestat` of lookups | 0.59 | 0.44 | Kept |
| The leader caches the first page of a directory | Scans, the ring and the cache | | 0.6 less | **Removed**, see below |

Together they save about 5% of a survivor's processor time.

**Cost.** A seek in a cached block decodes packed fields, where it read a plain list. In `browsing.toml` with cached data, scans rose from 3.3 to 4.0% of the samples, and lookups did not change.
Copying a value only for the row that the scan reaches took the cursor's moves from 0.8 to 0.6%, which the total did not show. Those are single runs on three nodes.

The threads' blocks add 11 to 16 MiB. An independent model-run test found that a node with `memory_mib = 128` then peaked at 129 MiB, against 117 to 120 before, so they now need 448 MiB per worker.
Without them, that test peaked at 102 MiB beside a node of the earlier code with 116, in one run. With them, no node died in `scripts/check-memory --memory-mib 384 --duration-s 3`,
but no `delete_bucket` succeeded within the 3 s on its three cores.

## A cache of first pages

Listings are 0.36% of the operations and 9% of the time with their reads. Commit `fdad53ec` kept each shard's responses to scans from the start of a directory, in 512 KiB per shard, until a write below their end.
We estimated that a third of the scans would hit, for a gain of 3%.

In two runs, device reads fell by 4 to 5% and the scans' time by 7 to 17%, with no trend over 40 s. That saved about 1.4% of the processor, and the cache took 0.8%: encoding 0.2, insertion 0.15 and the checks of writes 0.24.
A gain of 0.6% does not pay for 12 MiB and another way to serve a stale listing, so `af625372` removed it. It would matter where the disk's operations bind first.

## Wrong guesses

- **Merges evict useful pages by reading through the page cache.** Direct reads left the device reads of requests unchanged, at 17,100 per second on the busiest node. The kernel already keeps the pages that are read twice.
- **Reusing buffers ends the page faults of merges.** With 256 KiB per input they stayed at 0.26%, because the inputs of one merge exceeded the thread's 4 MiB.

## What stands in the way

| Item | Measurement or estimate |
|---|---|
| Device reads | 0.66 per operation. The busiest of six nodes would need 21,400 of its 24,000 IOPS at 20,000 operations/s per core. Hits grow with the 0.3rd power of the cache, so twice the page cache would save about a sixth of the lookups' reads (estimate) |
| The kernel's read path | 3.8% for io_uring, and 3% for `preadv2` and `cachestat`, mostly cache misses on per-file structures. A cache in the process would need memory that the kernel cannot reclaim |
| Scans | Each of 16 stripes reads a block of every run that has the directory, although most supply no row. Skipping them needs each directory's first key in a table's metadata, which is a new format |
| Merges | 3 to 6%, and no line has more than 0.3% |
