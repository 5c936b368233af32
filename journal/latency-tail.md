# The latency tail of `production.toml`

## Problem

`production.toml` misses its p99 of 50 ms while part of the core is idle. This entry has the diagnosis. No remedy is built yet.

## Method

Three one-core nodes with TLS, 1,800 clients, 7.2M records per node and 320 MiB, on disk images in a tmpfs. The machine (AMD EPYC) also ran
compilers, and equal runs differ by a factor of three in p99. A temporary build timed each event loop round, confirmation, read job and log sync.

## Processor time

At 9,200 operations/s per core with a zone down, a survivor is 95% busy, which is 69 µs per operation. One profile of 6 s:

| Part | Share of the core |
|---|--:|
| Worker | 61% |
| Read pool | 22% |
| Merges; flushes | 7%; 1% |
| Log thread | 2% |
| Within those: `sendto`, with the receiver's work; `recvfrom` | 16%; 4% |
| Within those: page faults and `madvise` | 4% |

## Waits

One survivor at 8,000, with a longest cycle of 3 ms, in one run. Each column covers 2 s, and gives p50; p99 in ms.

| Stage | Before the fault | Just after the failover | The next 2 s |
|---|--:|--:|--:|
| A lookup, from its arrival to its answer | 4; 9 | 29; 171 | 15; 51 |
| A confirmation | 3.6; 6.5 | 17.7; 45.6 | 10.3; 29.8 |
| A batch of read jobs, without its wait for a thread | 0.2; 2.6 | 0.3; 17.6 | 0.8; 13.4 |
| A log sync | 0.2; 1.4 | 0.3; 2.9 | 0.2; 2.7 |
| A round | 0.1; 1.5 | 0.0; 8.9 | 0.1; 6.5 |

Most rounds are nearly empty. Those above 12 ms mostly dispatch 300 to 1,400 effects, which takes 7 to 23 ms without a read of any peer. We infer a convoy:
the other survivor idles until its confirmations and commits arrive together, and then has a long round itself.

The zone's return was not the worst moment of that run: each second's p99 stayed at or below 40 ms. In two runs at 9,200 it was, with up to 1,075 failures per second.

## Settings that do not help by themselves

Alternating runs at 8,500 with a zone down. Figures are per run.

| Setting | Median second's p99, ms | Page faults/s | Resident MiB |
|---|---|---|---|
| Default | 38, 66 | 5,200, 5,800 | 180, 182 |
| A longest cycle of 3 ms, not 8 | 89, 61 | 6,300, 5,700 | 181, 179 |
| mimalloc's `purge_delay` of 10 ms, not 0 | 38, 125 | 450, 700 | 205, 208 |

Most page faults come from the buffers of `ReadRing::read_batch` and `TableCursor::read_bytes`, so reusing those should save them without the memory.

## The cached path against 0.3.0

`zone-loss.toml` on three nodes at 40,000, for 9 s with a zone down, in three alternating runs. The later build has the tagged control messages and recovery epochs.

| Build | Worker's user µs per operation | Total µs per operation |
|---|---|---|
| 0.3.0 | 9.35, 9.57, 9.47 | 13.89, 13.81, 13.91 |
| Later | 9.51, 9.56, 9.51 | 13.97, 13.95, 13.85 |

## Untested remedies

1. Limit a round's socket writes, as its reads are, so that peers are read about once per millisecond. The limit must be at least the round's reads.
2. Let merges wait while the worker has a backlog, with a guaranteed share that grows with their debt.
3. Reuse the two buffers above.
