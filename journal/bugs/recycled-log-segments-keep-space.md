# Recycled log segments kept the size of their largest batch

**Found by** the simulator, with seeds 6358 and 7367 at `d17ab71`: "deletes and garbage acknowledgements freed no disk space".

**Symptom.** A full node had merged its deleted rows away, and still refused puts. Its 11 log segments took 1.5 MB of a 6.5 MB disk, against a configured 8 KiB each.

**Cause.** A batch above the segment size gets a segment of its own size. The log keeps eight released segments and recycles them in turn, so it never removed such a file.
The space budget counts only the unreleased log.

**Wrong guess.** The planner moved two shards back and forth in the same seconds, but not to or from the full node.

**Fix.** A released segment that may be oversized is removed, one per batch. That includes those of earlier processes.

**Failed attempt.** Reading each segment's length at a start added file operations, so that `preserve_batches_after_repeated_crashes_during_recovery_and_append` never finished a recovery.

**Cost.** After a restart, the log allocates its first segments anew, like a new node. This was not measured.

**Test.** `free_space_of_released_segments_that_exceed_segment_size`.
