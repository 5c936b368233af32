# A row repair took the space of puts

**Found by** a model-run review of the repair's limits, and reproduced by an independent model-run test.

**Symptom.** A node with 60 of 128 MiB in use loses a table whose keys span all its rows. During the repair its disk reached 99 MiB, and 19 of 109 puts got `insufficient_storage`.
The repair ended, and the space returned. It does not happen in every run.

**Cause.** The repair was paced by write pressure and `--max-repair-mib-s`, but not by free space. The rows that it replaces keep their space until merges have rewritten their tables.

**Fix** ([`space.rs`](../../crates/node/src/duties/space.rs)). Per second, a node fetches at most a quarter of the space that puts may still take, so the repair slows until merges keep up.
It always allows an eighth of a margin, because a partition with a damaged run is not merged. Pausing might therefore never end. No row is erased before its replacement has arrived.

**Failed attempt.** Leaving one margin unused, with a sixteenth of it as the lowest rate, refused no put. But none of three repairs ended within 60 s.

**Result.** No put was refused in four runs, which peaked at 61 to 81 MiB. Three runs before the fix peaked at 84 to 89, and one of them refused 19 of 100 puts.

**Cost.** That repair took up to 35 s instead of about 5. A node with 128 MiB of usable space per worker is as fast as before. Where less than half a margin is usable, or merges get no processor time,
the lowest rate can still take the space of puts.

**Test.** `slow_row_repair_without_stopping_it_while_free_space_is_short`. It replaces a script of about a minute that showed the bug in one of three runs.

## Second cause: no merge could free the space

**Found by** CI, in which `test_accept_puts_during_row_repair_on_half_full_disk` refused 38 of 640 puts. Three copies of the script on two cores failed twice.

**Symptom.** The disk grew from 60 to 85 MiB at the lowest rate, while the merge thread was idle. A listing of the tables each 0.5 s showed that the old ones stayed until the last seconds of the repair.

**Cause.** A table is freed once its remaining runs are rewritten, and the planner rewrote no run in a partition that had any damaged run. A lost table damages every partition, and shards are repaired
concurrently, so nearly every table kept a run in such a partition. The pacing above therefore waited for merges that could not start, and the script passed only if the repair happened to finish a few tables early.

**Wrong guess.** An [earlier failure](../survivor-cpu.md#the-zones-return) was blamed on the merges' share of the processor, and a change was removed for it.

**Fix** ([`policy.rs`](../../crates/engine/src/compaction/policy.rs)). The rewrite of a run needs only that run to be intact, because its output takes its position in the stack. Tables with damage of their own are not chosen.

**Result.** Eight runs, three or six at once on two cores, refused no put, and peaked at 61 to 72 MiB. Puts stop at 84. A ninth failed in its setup.

**Cost.** While space is low, rows that the repair will replace can be rewritten first.

**Test.** `reclaim_replaced_rows_before_their_repair_has_ended`, in which the engine grew by 26% after a quarter of the repair without the fix.
