# A read error at a start made a complete replica incomplete

**Found by** an independent model-run review of the archive, by reading. Scenario tests showed it. It was not run on real processes.

**Symptom.** C installed its snapshot, applied its tail, and lost power before its next flush. B returned and got a tail, because leader A knew C as complete.
C started while reads of its archive failed, and the errors passed. A's disk was lost. The shard never recovered, although no byte on B or C was wrong.
If the shard had split before C's flush, the same start abandoned C's disk at once.

**Cause.** A start that could not read the archive continued with a later tail, also if the replica was complete. That left two tails. It also skipped the replay of the split, whose child was then in the log but not in the engine.

**Fix.** For a complete replica, the archive is part of its log. The start fails with a read error, which the server retries until the peers can rebuild the node.
A replica flushes the engine once it has applied its archive, and adds no entry to it after the installation, so a start rarely needs it.

**Rejected.** Restating the tail in the log at the installation is the large write that the archive exists to avoid. Reporting completeness only after the flush would not cover a split within the tail. Neither was built.

**Elsewhere.** An incomplete replica and a standby have promised no rows. They start, and [retain the unreadable entries](read-error-at-start-erases-tail.md).

**Cost.** One flush for each archived tail. A crash before that flush ends, together with lasting damage to the archive, costs the disk like a damaged log. The node stays down until each of its shards has two other live voters. No format changes.

**Tests.** `keep_replica_complete_through_read_errors_in_its_applied_tail`, `keep_disk_through_read_errors_in_applied_tail_before_split` and `flush_applied_tail_without_checkpoint`.
