# The deduction of a completed copy made the planner undo its move

**Found by** an independent model-run review of [that deduction](copies-reuse-unreported-space.md).

**Symptom.** In an idle cluster, a node with 185 MiB shared a zone with one of 4,000 MiB. Its number of replicas still went from 19 to 23 and back every 10 s when the run ended, after 110 s.
That was one of nine runs with disks of 170 to 205 MiB, and none of eight with the fix. The planner's model repeats it every time.

**Cause.** The controller deducted a completed copy from its target's free space, from which the planner also computes the node's capacity. The planner leaves a small disk
[just below 30%](planner-alternates-at-disk-threshold.md). For three seconds after a move it seemed above that level, so the balance of bytes took replicas off it, and the balance of counts returned them.

**Fix** ([`input.rs`](../../crates/placement/src/input.rs)). The planner gets the size of recent copies separately, and deducts it only from the space for further copies.

**Test.** `undo_no_move_while_its_copy_counts_against_the_free_space_of_its_target`.
