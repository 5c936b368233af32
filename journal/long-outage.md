# Space, splits and hot ranges in a long outage

## Space

Survivors kept every tombstone until their disks refused puts, and extra copies were dropped and started again. **This is not solved yet.**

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

Extra copies cycled in every run. In the simulator, the live rows of family 3 grow linearly for at least 14 retentions, at a constant object count. That is the next thing to examine.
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
