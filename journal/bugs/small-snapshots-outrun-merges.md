# Many small snapshots left a node refusing writes

**Found by** a full round of the [promise check](../../docs/development/promise-check.md) on 3 nodes at `d17ab71`, on cores shared with compilers.

**Symptom.** With about 400 shards, `admin decommission` of two nodes did not end in 300 s. A new node answered `retry_later` for over 60 s, and
received snapshots at a few hundred KB/s. Before that, the rebuild of an empty disk had grown to 30 to 50 s.

**Cause.** The manifests of the two new nodes had 2,519 and 2,626 partitions of up to 57 and 68 runs, in over 4,000 tables, for less than 700 MB.
Writes are paced from 44 runs and stop at 64.

1. A shard's rows are in eight key ranges, and the installation of a snapshot splits the partitions at their ends.
2. Every flush adds a run to nearly every partition, because one block spans many small ones. An installation usually causes a flush.
3. A tier merge covered one partition, however small. Each costs a file, a sync, 64 KiB of the I/O budget and several passes over all runs of the engine. These nodes wrote about 60 tables per second.
4. The merge that joins partitions took two at a time, and only when no tier merge was due, which was never.

Write pressure also slows repair and stops a follower's appends, so the state lasted. The policy is that of 0.2.0. Shared cores lower the shard count at which it starts.
The run on 9 nodes had no violation, but two of its nodes reached 75 and 78 runs.

**Fix.** A tier merge, garbage merge or rewrite includes neighboring partitions up to 1 MiB of input. Above 512 partitions, the longest sequence of neighbors within
1 MiB is joined before any tier merge. The format is unchanged.

**Failed attempt.** The first version never ended in two seeded tests. A block of the output spanned an empty partition in the middle of the sequence, which prevented the join,
so the same merge was planned again. An empty partition now gets a run of the output too. `finish_background_work` now fails instead of hanging.

**Wrong guess.** That the merge thread's priority was the cause. It is unchanged.

**Cost.** Small partitions share more tables, and a node with over 512 partitions rewrites up to 1 MiB for each join. Throughput was not measured.

**Tests.** `merge_the_runs_of_many_small_partitions_with_few_merges` had a write pressure of 0.85 without the fix, and
`bound_the_partitions_that_snapshots_add_while_tier_merges_are_due` had 1,599 partitions.

**Rerun.** A copy of the check that splits eight times as often, with `--faults empty_disk --duration-s 100` on busy cores, had both violations again without the fix, at 2,745 partitions
and 74 runs. With the fix it had none, and ended with 1,112 shards; no sample exceeded 523 partitions or 24 runs. In the unchanged round on 3 nodes, on cores of its own, the replacement
ended, and the rebuilds took 14 to 27 s.
