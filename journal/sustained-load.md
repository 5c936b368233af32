# Sustained load through a zone's return

**Problem.** `sustained.toml` at 30,000 operations/s per core had never run since repair began to copy only the changed rows. A run of
`7145b28`, cut to 370 s with the outage from 230 to 290 s, met the target through the outage and most of the repair. From 315 to 360 s,
p99 exceeded 200 ms, and in two periods over 1% of operations failed.

**Wrong guess.** We expected the disk's write limit: with two tiers of merges, live traffic takes about 23 of 32 MiB/s. But lookups
slowed as much as writes, and only once nodes had finished their repair. A power loss empties the page cache. A full copy used to refill
it, and a delta does not. We inferred that leaders returned to nodes whose lookups needed more than their 3,000 IOPS; that run did not
print those nodes' reads.

| Option | Assessment |
|---|---|
| Return leaders only while the target's reads are fast | Rejected on paper. All 16 leaders arrive within a second, before the queue shows. A throttled disk has no delay until it is saturated |
| Read a whole chunk on each miss | Rejected on paper. The first 128 misses of each second would use the whole bandwidth |
| **Read the newest tables after a start, and take no optional leader until then** | Built in `ca4fe01` |

The node reports that state with the flag of a repair. Leaders therefore also ignore its write pressure meanwhile; its own limit on that
pressure still holds. The reads begin after the first log sync, so that they do not slow the log's replay.

The whole workload then met its target: one run of `b942f67` on an idle machine, beside another cluster. The returned node read 30 MiB/s
in 122 operations per second while it wrote 31 MiB/s. No shard was under-replicated 40 s after the return.

| Period | Worst window's p99 of writes; lookups |
|---|---|
| Before the loss | 25; 19 ms |
| Zone down | 26; 19 ms |
| Repair | 39; 23 ms |
| From 500 s | 22; 19 ms |

## Repair beside uncached lookups

`large-data-repair.toml` on `f9d7664` had no failed operation and finished every copy, but missed the latency target. The reads are those of
the busiest survivor in its busiest second, against a cap of 128 MiB/s.

| Period | Worst window's p99 of writes; lookups | Reads | Writes |
|---|---|---|---|
| Zone down, before any copy | 38; 33 ms | 87 MiB/s | 17 MiB/s |
| Extra copies, from 50 to about 150 s | 100; 64 ms, and about 60; 48 in most windows | 107 to 136 MiB/s | 41 to 95 MiB/s |
| Zone down, with all copies complete | 31; 30 ms | 89 MiB/s | 19 MiB/s |
| The return | 54; 57 ms | 141 MiB/s | 136 MiB/s |

Lookups take two thirds of the read bandwidth, and copies and merges probed for the rest. The scheduler assumed that a node which receives
repair leads nothing, so it grew both budgets by 2 to 20% per interval and let merges use all of one. That is false for an extra copy.
Since `fe9c52c` a receiver with leaders grows them like any other backlog. In one run of `a138385`, which has other changes too, the
copies' worst window fell from 100 to 59 ms, and they took about 20 s longer.

The read cap is not the only cause. Three nodes at 14,000 operations/s, with twice the bandwidth and 24,000 IOPS, stayed far below both and still
went from 39 to 95 ms during repair. The likely remainder is the survivor's one core, which is about 88% busy before it exports anything.
A busy processor lowers the export only to 12 MiB/s. A lower floor was not tried, and we have no profile of those seconds.

An earlier run, on `b942f67`, broke during its preparation, and its error was not kept. Two later preloads of the same size succeeded.
