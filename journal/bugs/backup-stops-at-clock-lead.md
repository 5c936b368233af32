# After a clock was ahead, a backup and its restore omitted acknowledged writes

**Found by** an independent model-run test that stepped clocks forward by 120 s, and back 2 to 3 s later. Every command exited with 0.

| Symptom | Cause | Fix |
|---|---|---|
| The backup had 2,513 of 20,001 keys | It read a partition until `resolved_time` reached the controller's time. A commit clock never goes back, so that held after one page | Each page states the end of the shard's own backlog, and the backup reads up to it |
| With two of six clocks stepped, a restore of the latest time gave 107 of 500 keys their earlier content, also in the source | The backup ends at the earliest shard's time, and the check for [clock leads](restore-trusts-wrong-clocks.md) exempted that time | A restore into another cluster takes every backed-up change. In the source it is refused without `--by-commit-clock` |

A restore in the source read the cluster's changes by the same rule at cluster version 7, and now follows the backlog too.

| Rejected | Why |
|---|---|
| Read on only if a page shows a lead | Late in the correction, a page in the middle of the backlog has the present time |
| Read until a page is empty | A backup that is slower than the writers would never end |
| Store an earlier `committed_at` | The next generation continues by the shard's times, and would repeat those changes |

**Cost.** Two fields in the pages that a backup reads. Behind a proxy of 0.4.0, which drops them, the first symptom remains; cluster version 8 refuses such a proxy.

**Tests.** `back_up_many_pages_of_changes_from_a_shard_whose_clock_was_ahead` and `restore_the_latest_writes_although_only_some_shards_clocks_were_ahead`.
