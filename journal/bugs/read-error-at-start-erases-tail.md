# A read error at a start erased a tail's entries

**Found by** an independent model-run review of the quorums, by reading, after another review had found the same mistake in standbys. A scenario test showed it. It was not run on real processes.

**Symptom.** B was down, and A had committed on C's tail. C restarted while reads of its archive failed. The errors passed. A's disk was lost before C's snapshot ended, and B and C never elected a leader, because the acknowledged writes existed nowhere.

**Cause.** A start that cannot read the archive continues with a later tail. It then deleted the skipped entries like applied ones, although the read error said nothing about the stored bytes.

**Fix.** The skipped entries stay until a snapshot or a later grant replaces them, also through further starts. Row repair leaves them alone. A handoff reads them from the engine, by the code that standbys use.

**Rejected.** Failing the start, as for an unreadable manifest. A node has a tail only while another voter is down, so one lasting bad sector would keep it down for that whole outage.

**Elsewhere.** A running replica has its tail in memory, and rewrites a damaged block from there.

**Cost.** The entries, and a damaged block among them, stay on the disk until the snapshot is installed. No format changes.

**Test.** `hand_off_archived_tail_after_read_errors_at_start_have_passed`. Without the fix, the shard never recovers.
