# After a recovery, a backup deleted the only copy of the lost writes

**Found by** an independent model-run test. The survivor had missed the hold's creation, and the running backup deleted a generation with 24 hours left.

**Cause.** A hold that the controller did not list counted as expired.

**Fix.** A generation also needs its `restorable_until` to have passed by both clocks, and no `recovery` hold of a later era. The rule is `Backup::list_expired_generations`.
Generations after a gap expire by themselves, or that hold would keep 35 days of later scans.

**Cost.** The generations from before a recovery stay until its hold ends.

**Tests.** `keep_the_generation_whose_hold_a_recovery_has_lost`, `expire_a_generation_only_after_its_time_its_hold_and_any_later_recovery_hold`.
