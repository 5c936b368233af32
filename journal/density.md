# Bytes per record, and data beyond memory

**Problem.** A record took 275 bytes of disk against a target of 200, and `large-data.toml` lost a third of its load during
repair ([the first runs](engine.md#data-beyond-memory)). [docs/performance.md](figures-0.1.0.md#state-engine) has the
current figures.

All runs were on five cores of a 32-core virtual machine whose other cores ran builds (load average 30 to 570), with disk
images on a tmpfs. Cluster figures are single runs.

## Bytes per record

Mean bytes for three locations, 64 base64 characters of metadata and a key that ends in 24 hexadecimal digits and `.jpg`.
The columns are computed from the formats; only the totals on disk are measured.

| Field | Random bytes | Before | Packed row | In a packed block | How |
|---|---|---|---|---|---|
| Request UUID | 9.3 | 16 | 11 | 11 | Its time is an offset from `modified_at` |
| Request digest | 0 | 8 | 1 | 1 | Recomputed from the content, unless the put had `if_version` or was relocated |
| Version and revision | 3 | 8 | 4 | 4 | The revision only if it differs |
| `modified_at` | 4.5 | 6 | 6 | 5 | Big-endian, so that its first bytes are shared |
| Size | 5 | 6 | 6 | 6 | |
| Checksum | 32 | 32 | 32 | 32 | |
| Locations | 60 | 72 | 60 | 60 | One width and one length for the list |
| Metadata value | 48.8 | 65 | 49.6 | 49.6 | Base64 is decoded |
| Flags, counts, lengths, metadata name | 0 | 8 | 12 | 0 | They come first, and a block stores a shared prefix once |
| **Value** | 163 | **221** | **182** | **169** | |
| Key after prefix compression | 11 | 28 | 28 | 13 | Digits in 4 bits; the common ending once |
| Entry lengths and block header | 0 | 4.5 | 4.5 | 4.5 | Bit fields save what the header costs |
| Index and filter | 0 | 2.4 | 2.4 | 2.8 | Filters also hold directories |
| **Total** | 174 | 256 | 217 | **189** | |
| **Measured, with unreclaimed space** | | 275 at 16M records | | **191** at 150M | |

The packed row also shortens the log and every lookup's answer. A plain put no longer hashes its content, but a write that
supersedes a record decodes it to do so. `measure_engine mix 2000000`, three alternating runs on one core:

| | µs per operation | File bytes per byte of rows |
|---|---|---|
| Before | 4.51, 4.76, 5.35 | 1.81, 1.84, 1.84 |
| Packed rows and blocks | 5.13, 4.89, 4.90 | 1.55, 1.60, 1.60 |
| Before, in a later series | 4.27, 4.44, 4.14 | 1.81, 1.82, 1.83 |
| With directories in the filters too | 3.94, 4.18, 3.86 | 1.61, 1.61, 1.65 |

So packing costs less than the noise; unpacking is 0.7 to 1.1% of a node's profile. The last column is the block encoding's
own gain, 12%, because its denominator shrank with the rows.

Rejected on paper: zstd per block, which costs microseconds per lookup; unpacking on the server, which adds an allocation to
each lookup; dropping the UUID of old records, which would make replicas differ by their merge times; blocks aligned to
pages, whose padding costs 5 bytes per record.

The target holds for records that are written once. Uniform overwrites keep up to a fifth of the engine as garbage, and
took 250 to 260 bytes. A tenth would roughly double the writes of garbage merges.

## Cheaper misses

The short run has 6.6M records and 170 s, with a zone down from 25 to 60 s. Figures are the busier survivor's from 40 to 50 s.
Each row adds to the previous one.

| Change | Device reads/s | CPU of the read pool | Write p99, ms |
|---|---|---|---|
| Before | 8,580 | 41% | 69 |
| Packed rows and blocks | 7,040 | 39% | 60 |
| A batch starts its reads together | 6,420 | 27% | 36 |
| Directories in the filters, and other changes to batching | 6,060 | 26% | 28 |

Before, context switches took 18% of the profile and waking the loop device 8%, because a thread slept once per block. The
second row's CPU was measured under more contention for the caches. The third row had fewer runs per partition, which
explains its fewer reads. We expected directories to halve the reads, since a listing probes 16 stripes of 10 runs. They
saved about 6%: the runs that they skip are small, recent and mostly in the page cache. Their gain is CPU, 7% of the engine's.

A C program compared three ways to read 3,600 bytes at random, in batches of 12, from the same kind of device with 128 MiB
of memory:

| Method | µs of CPU per read, three runs |
|---|---|
| `pread` | 46, 42, 40 |
| **`POSIX_FADV_WILLNEED` for the batch, then `pread`** | **18, 19, 18** |
| `O_DIRECT` through `io_submit` | 6.2, 6.6, 5.5 |

Direct reads would save another 7% of a survivor's core, and nearly half of the bytes. They were not built, nor was io_uring
tried. They give up the page cache's hits, so they need a rule for when data exceeds memory, a larger row cache and a second
descriptor per table. This is the largest remaining gain.

## Repair under cache misses

| Cause | Evidence | Fix | Own gain |
|---|---|---|---|
| Slow reads lowered the budget to its minimum | With only the packing, it fell from 12 to 2 MiB/s, and the repair was unfinished after 110 s. Isolated slow reads never trigger the pause that restores it | Reads lower it only to 12 MiB/s | With the next row: the repair took 40 s; with cheaper misses alone, 58 s |
| Snapshot reads never raised the budget | It decayed to 12 MiB/s, of which a sender got half | A second controller for them. One shared budget would grow on reads and then stall the log with writes | Not measured separately |
| Each snapshot kept a whole write buffer | At 14,000 operations/s per node, RSS reached 504 of 512 MiB and the page cache fell to 21. Reads hit the cap of 16,000, and partitions reached 34 runs | A snapshot copies its shard's buffered rows, and drops the buffers and the other tables | With the next row: RSS 397 MiB, 23 runs. The repair took 115 s; before, it ended only after the load, at 253 s |
| The read budget rested below its latest stall | An idle sender stayed near 12 MiB/s for 80 s | A waiting snapshot counts as a backlog | Not measured separately |
| Entries were dropped between a snapshot's end and the catch-up | Smaller rows shifted the timing of a scenario test, which then saw two snapshots | They are kept until the follower has caught up | One snapshot in that test |

A rising table count was not a backlog: it rises and falls with each tier. Runs per partition are the measure.

After a zone's outage a survivor's RSS stays about 120 MiB higher than before, without growing. The likely cause is
fragmentation by the retained entries. It was not investigated.

## Listings after deletes

Through a cluster, the median page took 2.5 to 3 times as long after a million deletes (three runs), although the engine
alone met the target. The load had split the stripes, so each began with an empty shard. The client took the second round
for a sign that its scans were too small, and fetched four times the page. It now asks for more only after a full scan,
which gives 1.1 to 1.3 times. The extra round trip remains.

## Capacity runs

9M records and 240 s, with a zone down from 30 to 90 s. The other cores' load varied, and matters as much as the rate: at 9,200
the 20-minute run had a higher p99 than 13,000 here, with more data and more contention.

| Operations/s per node | Code | Failed after the return | Repair |
|---|---|---|---|
| 14,000 | Snapshots keep write buffers | Up to 14%, rising | Ended after the load |
| 14,000 | They do not; load average about 300 | Up to 6% per 10 s | 115 s |
| 12,000 | The same; a second cluster ran on its cores for 15 s by mistake | 51,000, of which 560 before that | 80 s |
| 12,000 | `f060bb4` | 0 | 78 s |
| 13,000 | `f060bb4` | 0 | 76 s |
| 15,000 | `f060bb4` | 77,000; the survivors' cores were 96% busy | 143 s |
