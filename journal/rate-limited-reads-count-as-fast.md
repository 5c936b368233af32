# A disk limited to five reads per second counts as fast under few readers (open)

**Found by** a model-run test on real processes, beside [hung reads during an outage](hung-reads-during-outage.md).

**Symptom.** With ten sequential readers, the node kept its leaders, and up to a fifth of the gets exceeded a timeout of 2 s. With 40 readers, the leaders moved.

**Cause.** [The detector](slow-reads-keep-leaders.md) needs 16 outstanding jobs on a worker, or 2 s in which none finishes. Ten readers cause neither.

**Not fixed.** The minimum keeps long scans from counting as a slow disk. No other measure was tried.

**Test.** `known_issue_count_rate_limited_disk_as_fast_under_few_readers`, a unit test of the detector.
