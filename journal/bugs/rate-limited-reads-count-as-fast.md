# A disk limited to five reads per second counts as fast under few readers

**Found by** a model-run test on real processes, beside [hung reads during an outage](hung-reads-during-outage.md).

**Symptom.** With ten sequential readers, the node kept its leaders, and up to a fifth of the gets exceeded a timeout of 2 s. With 40 readers, the leaders moved.

**Cause.** [The detector](slow-reads-keep-leaders.md) needed 16 outstanding jobs on a worker, or 2 s in which none finishes. Ten readers cause neither.

**Fix.** 16 slow jobs in a row count like 16 at once. A fast job, a pause, or 2 s without a job resets the count. As before, a recent read from the device must have taken over 150 ms,
which excludes long scans on a healthy disk.

**Cost.** A worker that runs nothing but scans of over 500 ms, on a disk with such reads, loses its leaders for a minute unless half of its peers are slow too.

**Tests.** `detect_rate_limit_from_any_reader_count_that_makes_reads_slow` and `count_no_slow_jobs_across_fast_job_or_idle_time`.
