# The planner gave the space of completed copies to further ones

**Found by** one failure of `keep_accepting_puts_when_a_zone_is_lost_and_its_repair_does_not_fit` on a busy machine, and diagnosed by an independent model-run review.

**Symptom.** Three seconds after the first extra copies of a zone's loss, a disk of 96 MiB passed the level of puts by 43 KB, and a put got `insufficient_storage`. The planner had started 58 copies by then.
In passing runs, about 40 fitted at first.

**Cause.** The planner reserves a copy's size until the shard's leader reports it as complete. The target reports its free space separately, once a second, from a measurement of up to a second earlier.
In between, the copy counted in neither, and a second round could take the same space. Moves had the same gap.

**Fix** ([`measurements.rs`](../../crates/controller/src/measurements.rs)). A completed copy or move is deducted from its target's space until the third measurement that follows. The deduction only limits
further copies, so it cancels no move and marks no disk as low. At first it also [changed the balance](deducted-copy-undoes-move.md).

**Evidence.** The cause was found by reading. Eight reruns of the case refused no put, but their disks peaked at up to 60.9 MiB, of 63, mostly within two seconds of the first copies.
At a peak, unfinished merges held up to 4.8 MiB and replaced tables up to 2.5, which only the reserve of writes covers. Two reruns with the fix peaked at 53.5 and 58.5 MiB, too few to prove that the failure is gone.

**Cost.** A target with little space gets its next copies up to 3 s later. A new controller knows of no copy that completed just before its election.

**Test.** `deduct_a_completed_copy_until_its_target_has_measured_its_free_space`.
