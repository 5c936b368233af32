# Space, splits and hot ranges in a long outage

## Space

Survivors kept every tombstone until their disks refused puts, and extra copies were dropped and started again.

The engine now limits the retained tombstones to an eighth of its size, or a hundredth while space is low. That alone bounded little, because merges missed the garbage.
In a test that replaces the rows of a 0.41 MB engine eleven times:

| Change, each on top of the previous | Largest size |
|---|---|
| The limit on tombstones | 3.0 MB |
| Each flush samples other keys. Hot keys outside the fixed sample cancelled the estimate of other garbage | 0.89 MB, and one case still grew |
| A table's mean row size excludes tombstones | 0.67 MB, level |

`scripts/measure-long-outage`, one run each, on three cores that also ran tests. The first such error of the first run was `insufficient_storage`.

| Build | Errors other than `retry_later` and timeouts, of 9.4 million operations |
|---|---|
| Before | 367,829 |
| The limit, and room for growth beside extra copies | 691,036 |
| With both estimates corrected | 403,781 |
| With unused tables merged first when they are the larger waste | 976,376. The collector was starved, so this run proves nothing |

Extra copies cycled in every run, and two guesses about the cause were wrong.

**Outcome rows seemed to leak.** In the simulator, their family grew linearly for 14 retentions at a constant object count. Those rows were import tombstones, of which a stripe keeps its first 256 KiB
with or without an outage. With 64 stripes, the test never got beyond that. It now passes the limit before the outage.

**The disks were too small to show anything else.** On 400 MiB, puts stop at 137 MiB of free space, and the engine reclaims all waste above 1% from 205 MiB on. A half-full disk of that size merges
continuously before any outage. The workload now adds large records that never change, for about 1 GiB per node.

| Admission of an extra copy, on disks of 2 GiB | Writes/s per node | Extra copies | Largest use | `insufficient_storage` | `retry_later` |
|---|---|---|---|---|---|
| The growth by a sixth may use the whole write reserve | 2,500 | 99, 45, 68, 48 | 1.47 times the initial | 0 | 4.9% |
| After a growth by an eighth, the disk is low neither for the planner nor for the engine | 625 | 60 throughout | 1.38 times | 0 | 3.8% |
| The same | 2,500 | 58 throughout | 1.38 times, flat from the tenth retention on | 0 | 0 |

One run each, on a machine with a load average of 40 to 110. The rows do not isolate the rule: the first had a build with less optimization, and the second had four busy cores and retentions of 30 s.
The first rule cycled by construction, because a copy is dropped at half of that reserve. It also left the engine below its target of free space, and latency rose as it got there.

In the second run, use rose until 450 s, fell at a round of merges, and ended 2 to 9% above that peak. Twenty retentions at this rate are too short to show a flat line. The simulator's totals are flat:
10.8 MB after the first retention, at most 11.1 MB, and 11.0 MB after the twentieth, in seed 0 with reserves for disks of 12 MiB. Those were twice the real disks, so puts stopped at half of the
space, and one of twelve seeds had one refused on a node without extra copies. With reserves for 6 MiB, seeds 0 to 7 pass.

Removing the release of the history on a full disk, as a second mechanism, failed two scenarios, so it stays.
The effect of the merge changes on write amplification is not measured.

## Standbys around a split

Each of the steps waited for a tick, and a new standby dropped its first append. With steps at the pace of commits, a follower's failure 10 to 150 ms after the request stopped a shard.
Keeping the first append for the rollback check reduced that to 10 to 50 ms, in virtual time. A failure before the request stops none, because the follower must first acknowledge an empty entry.

No quorum changes. The entries and their preconditions are the same, and a kept append is a message that is delayed by at most 100 ms.

## A hot range

The planner waited for a steady total rate, and could not move a replica to the node of a standby. Both now yield to a node that is overloaded and holds too much of its zone's work.
They were measured only together, and with the faster standby changes. `workloads/hot-range-zone-down.toml` surges from second 8 to 45; the runs alternated.

| Build | Last second with a rejection, up to 44 | Longest write outage of a shard |
|---|---|---|
| Before | 44, 39, 44 | 0.61, 0.59, 0.59 s |
| After | 26, 26, 26 | 1.70, 0.59, 0.94 s |

Four later runs shared their cores with compilers. At load averages of 38 and 47, the last rejection came in seconds 37 and 32, which is within the goal of 30 s from the surge. At 42 and 84,
rejections lasted to the end, with 36% success in one window and a write outage of 3.6 s in the first. Whether only the processor explains those two is not known.
