# The state engine

**Problem.** A node holds far more rows than memory. Its workers must never wait for the disk, and flushes and
compactions share one core and a capped disk with them and with the log. The first engine was RocksDB. At saturation its
skiplist took 40% of the CPU, and its background work caused the write p99 misses.
[docs/design/engine.md](../docs/design/engine.md) describes its replacement.

`9df774d` has both engines, their differential test and the tool that compares them. `704a298` removes RocksDB.

## Roofline

At 40,000 operations/s per core with a zone down, a survivor serves 60,000 operations/s at 16 µs each. The engine's share
should be under 5 µs. A dependent cache miss costs 0.1 to 0.26 µs here; the table assumes 0.15.

| Work per second | Least cost | ms of CPU per second |
|---|---|---|
| 42,000 rows written | Hash slot and leaf: 2 misses and a copy, 0.35 µs | 15 |
| 44,000 lookups | Hash slot or filter, cache slot, row: 3 misses, 0.5 µs. A fifth read the page cache, 2 µs | 35 |
| 16,000 existence checks | All filters in parallel: 1 miss, 0.2 µs | 3 |
| 3,400 scans | 8 runs of 3 misses, 4 µs | 14 |
| 8.5 MiB flushed, and merged once | Three copies and a checksum, about 1 ns per byte each time | 18 |
| **Total** | **1.4 µs per operation** | **85** |

The disk allows 32 MiB/s, and the log takes 12. That leaves a write amplification of 2.3.

## RocksDB's options

The first choice was among libraries, on 20M rows of 260 bytes (CPU in µs). CPU was similar, so capabilities decided.

| Engine | Put | Zipf get | Write amplification | Missing for us |
|---|---|---|---|---|
| RocksDB 11.8, leveled | 9.8–14 | 11–16 | 4.0 | |
| lsm-tree 3.1 | 13.6 | 10–16 | 5.3 | Cache-only reads, range deletes, rate limiter |
| fjall 3.1 | 13.4 | 11 | 6.1 | The same, and its journal cannot be disabled |

`measure_engine mix 2000000` replays a survivor's share of `zone-loss.toml`. These are single, simultaneous runs on the
loaded development machine, where everything costs twice as much as on an idle one. CPU includes background work and the
generator. Write amplification is file bytes per byte of keys and values.

| Configuration | µs per operation | Write amplification |
|---|---|---|
| RocksDB as shipped | 18.4 | 2.24 |
| With a row cache | 19.5 | 2.24 |
| With universal compaction, trigger 8 | 19.0 | 1.79 |
| With a memtable hashed by stripe | 17.6 | 2.24 |
| All three, and no compression | 21.1 | 1.79 |
| With a vector memtable: 2,000 operations only, because each lookup searches it | 36.8 | |
| **Tiered engine** | **4.9** | **1.75** |
| Tiered engine without its caches | 5.2 | 1.78 |

No option moved RocksDB beyond the noise. A guess for why: the row cache is probed per file, after the skiplist, and a
stripe's bucket is still a skiplist. On a separate idle machine, alternating on one core:

| | RocksDB | Tiered engine |
|---|---|---|
| µs per operation, three runs | 8.87, 9.10, 9.62 | 3.10, 2.47, 2.37 |
| Write amplification | 2.24 | 1.83, 1.84, 1.81 |

With data four times the memory (16M records under a 1 GiB limit), and after heavy deletes; single runs, loaded machine:

| | RocksDB | Tiered engine |
|---|---|---|
| µs per record loaded, first and second half | 13.7, 18.4 | 3.0, 4.0 |
| Write amplification, first and second half | 4.2, 5.7 | 2.0, 3.0 |
| Bytes of disk per record | 266 | 275 |
| Reads per present key; per missing key | 0.97; 0.021 | 1.00; 0.003 |
| Listing page before, and 10 s after, a million deletes | 0.35 ms, 162 ms | 0.13–0.26 ms, 0.27–0.29 ms |

RocksDB keeps two advantages: 3% less space, and its maturity. Against the second stand the differential tests (200 seeds
against RocksDB, 1,500 against the model), 1,500 crash seeds, and the simulator, which could not run RocksDB at all.

## Design choices

These were decided on paper, except where a figure is given.

| Question | Choice | Rejected |
|---|---|---|
| Write buffer | Copy into an arena; hash table; unsorted leaves | Keeping the entry's bytes pins receive buffers of unknown size. A B-tree misses the cache at two or three levels per insert. Sorting only at the first scan would stall it for 30 ms |
| Unit of merging | Partitions that share tables | One stack for the whole node doubles the space during its largest merge. A file per shard and flush costs 48 syncs, and ties the engine to splits |
| Range deletion | Drop runs from partitions | Range tombstones in tables complicate every read |
| Reading | `preadv2` with `RWF_NOWAIT` | `mmap` cannot tell whether a read will block, and turns I/O errors into signals |
| Row cache | Valid for one table, so writes never touch it | Invalidation costs a probe per replica write. Keeping entries across merges can serve a deleted row after a filter's false positive |
| Snapshots | Row streams, as before | Files: a table spans shards, so it would have to be rewritten anyway. Not measured |

## What failed

- **Joining partitions during a merge could restore deleted rows.** A range deletion emptied a partition, a join gave it
  one of the merge's inputs again, and the output then covered it. Found by reasoning before the first test. A partition now
  takes the output only if it still has all its inputs.
- **A lower growth factor above 20 runs caused a collapse.** Meant to bound odd size patterns, it made any backlog merge
  whole partitions. Loading 150M records under CPU contention, write amplification rose from 4.3 to about 9, which kept the
  backlog. With the highest sufficient factor (`1e7ccf7`), the same load continued at 1.2 and 1.9. No small test had shown it.
- **Tombstones took three attempts** (first page 10 s after a million deletes; 0.5 to 1 ms before them).

  | Attempt | Result |
  |---|---|
  | Merge a flush's span if it deletes a quarter of its range | Never fires when deletes are spread over five flushes |
  | Read the range, and stop where live keys prevail | 84 to 458 ms: one span covers all 16 stripes, and reading stopped after the first. We first blamed pacing |
  | Continue at the flush's next tombstone | 2 ms, but the median page cost 2.3 to 5 times as much: slivers between the merged ranges became partitions |
  | **Absorb small gaps** | **1 ms** |

- **Prefetching a cached row before its reference count is incremented** left `Cache::get` at 7.1 to 7.3% of the profile.
  Reverted.
- **`RWF_NOWAIT` starts the read that it refuses to wait for** (Linux 6.18). With data beyond memory, workers submitted
  device reads before admission control saw the request. `cachestat` now guards reads for a while after each miss.
- **Cache accounting was 11% low**, and ignored the buffers that snapshots keep. With the node's other uses, that killed a
  node with 512 MiB while it sent snapshots.

Reusing write buffers, prefetching all filters, and storing reference counts beside cached bytes went in together, after a
profile showed 12% in page clearing and 11% in the caches. Their separate gains are below this machine's noise.

## Space

The target is 200 bytes of disk per record. It was derived from 200-byte values that are half zeros, which take 142. The
benchmark's records take 275: the value has about 220 bytes, the key 25 after prefix compression, and merges leave up to
288 MiB unreclaimed, which is 19 at that size. About 185 bytes of such a record are random, so 200 needs a coder that knows
the schema. LZ4 saves less than an eighth, so the engine skips it. [density.md](density.md) describes the coder that followed.

## Data beyond memory

The first run of `large-data.toml` lost a node to its memory limit. The second, at a load average of 50 to 500, survived. Of
9,200 operations/s per node it served 9,080 before the loss, 7,140 with the zone down and 6,170 during the repair, which had
not ended after 680 s ([density.md](density.md#repair-under-cache-misses) has the fixes). It preceded `2cd906a`, which stops workers from starting reads for requests that are then rejected; that gain is not
measured. Three things feed each other: retained entries and queues take the page cache's memory, so misses rise; slow reads
lower the I/O scheduler's budget, at one point to its minimum of 2 MiB/s; and repair and merges then stall, which prolongs the
state. Not tried: blocks aligned to pages (a miss now reads 7 KiB on average), direct reads with a larger row cache, and a
share of the budget that reads cannot take.

The rebuilt node briefly had over 1,200 tables, because range deletions left shared tables mostly unused and each run was
rewritten alone. Small runs are now merged along (`875cd08`); that was not measured either.

## Remaining costs

In a profile of a whole node at 30,000 operations/s on the loaded machine, the engine had 27% of the samples, or about 5.5 µs per operation:
caches 6%, the page cache 3%, buffers 4%, flush and merge 8%, and the rest copies and searches. The caches gain little while
the page cache holds everything; they are for data beyond memory, where a cached row takes a tenth of the space of its page.

Three workers on one engine, at 55,000 operations/s per node, showed no lock wait above 0.2% of the samples.
