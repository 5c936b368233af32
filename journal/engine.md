# The state engine

**Problem.** A node holds far more rows than memory. Its workers must never wait for the disk, and flushes and
compactions share a capped disk with the log.

## Library

Preliminary measurements: 20M rows of 260 bytes, reads from the page cache, CPU in µs.

| Engine | Put | Zipf get | Write amplification | Missing for us |
|---|---|---|---|---|
| **RocksDB 11.8, leveled** | 9.8–14 | 11–16 | 4.0 | |
| RocksDB, universal, trigger 8 | 10.8 | 15 | 2.2 | |
| lsm-tree 3.1 | 13.6 | 10–16 | 5.3 | Cache-only reads, range deletes, rate limiter |
| fjall 3.1 | 13.4 | 11 | 6.1 | The same, and its journal cannot be disabled |

CPU is similar, so capabilities decided. Universal compaction is the next thing to try if disk bandwidth is
the limit.

## Configuration

- No write-ahead log and one column family, so a crash leaves a prefix of the writes.
- Every stall trigger is disabled. `get_write_pressure` reports immutable memtables, level 0 files and pending
  compaction bytes, and admission control slows writes.
- Indexes and bloom filters stay in memory, so a cache-only read of an absent key rarely blocks.
- At first, background threads had the lowest CPU priority, and wrote 256 KiB chunks at a fixed rate.

`cargo run --release -p zonemeta-engine --example measure_engine DIR`, which then also took the rate, logs and applies 16,000 rows/s for
72 s. One run each on ext4 on a loop device capped at 32 MiB/s and 3,000 IOPS, on a shared virtual machine:

| Background limit | Log sync p50 / p99 / max, ms | Write of 64 rows p50 / max, ms |
|---|---|---|
| 1,000 MiB/s | 0.8 / 11.8 / 123 | 0.5 / 10.3 |
| **16 MiB/s** | 0.8 / 10.0 / 68 | 0.5 / 6.2 |

That is worse than the 5 ms maximum of a preliminary test with plain 256 KiB chunks. The likely cause, not
isolated: RocksDB never syncs the last 1 MiB of a file incrementally, so each file ends with a burst. The
[I/O scheduler](io-scheduler.md) has since replaced this limiter.

## Bounded scans

`max_skippable_internal_keys` stops a scan in a run of tombstones, but the C API does not tell where. After at
least one row the scan resumes behind that row. Otherwise it runs unlimited to the nearest file boundary, which
bounds it to one file per level. Bisecting the key range was rejected on paper: it takes one call per bit of
the keys' common prefix.
