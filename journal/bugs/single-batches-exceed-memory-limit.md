# Batches of writes got nodes killed at 128 and 256 MiB

**Found by** `scripts/check-memory`, in a model-run review of [the scaled budgets](batches-exceed-memory-limit.md).

**Symptom.** Batches of puts with 230,000 metadata entries got a node killed in a 256 MiB cgroup, and at 128 MiB one caller sufficed. So did
batches of deletes of records with 10,000 locations.

| Cause | Fix |
|---|---|
| A 3 MB batch takes 23 MB once parsed. Its reservation was cut to its bucket's share, so several ran or waited at once | A large body is refused before parsing while the parsed requests, counted in full, exceed their share |
| All writes of a batch started at once, each with copies in the client and on its leader | 2 MiB are in progress. The window grows while nothing is answered, as that of gets does |
| The budgets of read results, replaced rows and directory caches were constants of 64 MiB together | They are shares of the limit |
| A merge kept the stored and the plain form of a large block for each run | It keeps the plain form |

**Result.** With 256 callers in 256 MiB cgroups, the batches of puts peak at 184 MiB, and those of deletes at 254. With one caller at 128 MiB, the
puts peak at 99 MiB. Through an outage and a rebuild under three batch writers, no node was killed:

| Cgroup | `worker_count` | Peak anonymous MiB: healthy | Outage | Rebuild |
|---|--:|--:|--:|--:|
| 256 MiB | 1 | 69 | 134 | 150 |
| 256 MiB | 8, reduced to 2 | 80 | 152 | 181 |
| 1 GiB | 1 | 233 | 565 | 587 |
| 1 GiB | 8 | 224 | 552 | 654 |

These are single runs on a busy machine, before the change to merges. A repetition at `246845d` killed no node either, and `admin verify` passed. Its rebuilds peaked at 150, 183, 598 and 596 MiB.

**Cost.** A batch of over 2 MiB takes several round trips. If some of its shards are unavailable, its other writes can wait a few sixteenths of the timeout.

**Tests.** `stay_within_memory_limit_under_batches_of_puts_with_many_metadata_entries` measured 218 MiB without the fix.
The test of merges measured 81 MiB for 40 runs.

## Deletes of the largest records at 128 MiB

Deleting 256 such records peaked at 142 MiB, against 233 before, in the same time. In 128 MiB cgroups, the batches of deletes of `scripts/check-memory` got the
nodes killed before the change to merges, and reached a resident size of 138 MiB after it.

**Wrong guess:** the allocator. Sending blocks of 80 KiB and more to `mmap` changed the peak from 151 to 147 MiB, and the live heap alone reached 143.
A heap profile at a peak of 100 MiB showed:

| Use | MiB |
|---|--:|
| Table cursors: the plain block of each run | 31 to 42 |
| The same blocks as stored, since removed | 13 to 15 |
| The log's encoding buffers, which keep their largest size | 11 to 28 |
| Entries, their log records and their frames | 10 to 30 |

**Wrong guess:** that a bound needs a new table format, because a table does not record its largest plain block.

**Fix.** Only the last row of a block can be large. A cursor that waits in a merge or a scan keeps the block's keys and its first 8 KiB of values, and reads the block again when that row is next.
The log encodes a batch without a second copy of it, and neither the log nor a worker keeps a large buffer.

**Result.** In one run each, the three nodes peaked at 86 to 92 MiB, against 135 to 143.

**Cost.** A block of over 64 KiB is read twice when runs interleave, the second time usually from the page cache.

**Tests.** `hold_no_large_row_for_the_waiting_runs_of_a_merge`, and on real processes `stay_within_memory_limit_under_deletes_of_the_largest_records`.
