# A backlog of runs that exceeded the free space stalled a node for good

**Found by** the simulator, with seed 6707 at `d521c9d`.

**Symptom.** A node with a small disk installed a snapshot, became a voter and stalled. Its write pressure never fell, although its disk was not full.

**Cause.** One partition had 195 runs of similar size, 3.2 MB in all, and 2.4 MB were spare. The tier merge took all of them, did not fit, and the planner had no smaller one.
The pressure stopped the deletes that could have freed space.

**Fix.** If no other merge is possible, a partition that adds write pressure merges those of its newest runs that fit into half of the spare space
([`policy.rs`](../../crates/engine/src/compaction/policy.rs)). Each such merge lowers the number of runs.

**Cost.** On a nearly full disk, the newest rows may be rewritten several times.

**Tests.** `merge_part_of_a_backlog_that_exceeds_the_free_space`. The seed passes with the fix.
