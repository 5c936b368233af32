# Uncached reads: direct I/O and io_uring

**Problem.** With data beyond memory, the read pool takes about a third of a survivor's CPU time.
[An earlier estimate](density.md#cheaper-misses) said that direct reads would save 7% of its core.

All runs were on reserved cores of a busy 32-core virtual machine, with ext4 on loop devices over a tmpfs.

## Roofline

A C program read 3,600 bytes at random offsets of a 1.5 GB file, with 128 MiB of memory. The figures are µs of the process's
CPU time per read, in three runs.

| Method | Batch | CPU |
|---|---|---|
| `pread` | 1 | 52, 49, 51 |
| `pread` with `O_DIRECT` | 1 | 40, 43, 42 |
| **`POSIX_FADV_WILLNEED`, then `pread`** | 12 | **17.5, 17.2, 17.9** |
| io_uring through the page cache | 12 | 20.7, 20.1, 17.6 |
| `io_submit` with `O_DIRECT` | 12 | 8.5, 9.2, 7.8 |
| io_uring with `O_DIRECT` | 4 | 15.0, 14.8, 14.1 |
| | 12 | 8.4, 8.5, 8.9 |
| | 32 | 5.3, 5.4, 4.4 |
| The same, with blocks aligned to one page | 12 | 6.5, 6.2, 7.2 |

A direct read costs about 4 µs plus 45 µs per batch. Sleeping and waking dominate, and the interface does not matter. At about
6,000 reads per second in batches of 12, direct reads can save 5% of a core.

## In a cluster

Commit `88a19b7` read each batch of misses with io_uring and `O_DIRECT` once the tables exceeded twice the memory. It ran
**once**, beside its parent: `large-data.toml` cut to 50 s and 6.9M records (2.4 times memory), at 9,200 operations/s per node,
with a zone down from 12 to 37 s. Neither had a violation. Latencies are the worst 5 s window's p99 of writes; lookups, in ms.

| | CPU per operation | Read pool's share of a survivor | Before the loss | Zone down | After the return |
|---|---|---|---|---|---|
| **Page cache** | 78.4 µs | 31% | 33; 25 | 43; 27 | 40; 27 |
| Direct | 75.8 µs | 26% | 21; 20 | 50; 41 | 32; 30 |

The latencies show no winner, and 3% of CPU in one run does not pay for a dependency, unsafe code and a second descriptor per
table, so the next commit removed it. The gain should grow with the ratio of data to memory; that was not measured.

Context switches and wakeups were 19 to 26% of both profiles. The next step would be to submit the reads from the worker's own
event loop, which removes the pool's.

## Second attempt

At 9M records and with a zone down, the page cache took a third of a survivor's samples: 15% to start reads, 10% to wait and copy, and 5% to
probe. Within those, reclaiming pages took 6%. Commit `ca4fe01` restored the direct reads with two differences:

- Only lookups use them. The first attempt also kept the blocks of scans out of the page cache, although popular directories are listed repeatedly.
- A busy worker submits its misses at most every 2.75 ms, because the cost is mostly per batch. This was not measured separately.

Two clusters of `f9d7664` ran side by side on an idle machine, once: `large-data.toml` at 14,000 operations/s per node with 12M records, cut
to 180 s with the outage from 20 to 140 s. A low `RLIMIT_NOFILE` disabled the direct reads of one.

| | Highest device reads/s while the zone is down | Write p99 of windows from 22 to 130 s | Failed operations | CPU per operation |
|---|---|---|---|---|
| Page cache | 13,000, rising to the cap of 16,000 | 36 ms, rising to failures | 15,585 | 49.2 µs |
| **Direct lookups** | 12,000 to 13,000 | 29 to 38 ms | 3,612, with failures in the windows of the repair | 48.3 µs |

**Wrong guess.** We built it to save CPU time, which adaptive batching hides. The gain that matters is a fifth fewer reads: lookups no longer
evict pages that will be used again.

Not built: blocks aligned to pages. They would halve the bytes of a miss, which now limit [repair](sustained-load.md#repair-beside-uncached-lookups),
for 5 bytes per record. Copies append blocks at any offset, so they would have to be padded again.

## The engine with cached data

`measure_engine mix 2000000` took 3.7 µs per operation, at a write amplification of 1.63, in one run. Flushes and merges were 23%
of it, and no function more than 8%: the write buffer's and the row cache's hash lookups. Nothing was changed.
