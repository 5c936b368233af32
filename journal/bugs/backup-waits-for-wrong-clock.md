# A backup that started under one wrong clock never completed

**Found by** an independent model-run test. With one zone down and the controller's leader a day ahead, a backup stayed incomplete after the correction, and a repetition ignored `--timeout`.

**Cause.** The controller's time was stored as the time of the first catalog read, which the shards' changes must pass. It also dated the plan, so no new scan became due.

**Fix.** That time is at most 2 s after the later of the host's clock and the shards' resolved time, and each later read can lower it. A plan from the future makes a scan due. The wait for the changes ends after `--timeout`.

**Not fixed.** If the median clock was ahead, a shard's own stamps are too, and the backup is complete only once the other shards reach them.

**Tests.** `complete_a_generation_that_started_under_a_clock_that_was_ahead`, `limit_the_controller_time_only_if_both_other_clocks_are_behind_it`.
