# Merges read each large block once per partition

**Found by** a model-run test of small disks, and diagnosed by another model with a trace of the merges in a deterministic test.

**Symptom.** After a mass delete of 270 KB records on a 64 MiB disk, space took up to 9 s to return, and deletes got `insufficient_storage` meanwhile.

**Cause.** A flush holds few rows, so a block that starts with small rows and ends with a large one spans dozens of partitions. It is a run of one byte in each. Those runs make a tier merge due,
which combines all these partitions, and read each block twice for each of them. One merge with 1 KB of input occupied the I/O budget for 12.8 s of the test, and no other merge ran.

**Fix** ([`compaction/mod.rs`](../../crates/engine/src/compaction/mod.rs)). A merge remembers the next key of each such block, and omits the run from the partitions before that key.

**Wrong guess.** That garbage merges go first and copy rows without freeing their shared tables. Six other orders of the merges for space changed nothing.

**Result.** In the test, deletes have no space for about 3 s instead of 10.5 to 13.1. On real processes, the fix halved the reads of [256 deletes of the largest records](loosened-memory-tests.md).
It made no clear difference to the mass delete on a busy machine: in eight runs each, the longest refusal was 0.3 to 2.7 s with it, and 0.3 to 1.7 s without. In other runs, the merge threads waited for a core up to three times as long as they ran.

**What remains.** A delete copies its record's locations to a garbage row, and only a merge frees either copy. Deletes that outrun merges are therefore still refused for a moment, and longer on a machine
without spare processor time (`known_issue_refuse_deletes_that_outrun_merges`). Admitting them would take the space that those merges need.

**Cost.** A shared large block is read once more for a partition in which it has a row. No format changed.

**Test.** `reclaim_space_during_a_mass_delete_of_large_rows`.
