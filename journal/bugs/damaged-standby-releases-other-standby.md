# One standby's lost entries made the other release its own

**Found by** an independent model-run review of the quorums, by reading. Scenario tests showed it. It was not run on real processes.

**Symptom.** Voters B and C were down, and A had committed on standbys a and b. The disk of a, in A's zone, lost those entries. B returned and needed a snapshot.
A's zone was lost before that ended, and the acknowledged writes existed nowhere. Every disk fault was in that one zone.

**Cause.** A standby reported its base as an entry that two voters have, and the leader grants a tail once any standby says so of its applied entry.
B then acknowledged the tail's start, and b released everything before it. The base was wrong in two ways:

| Fault of a | Wrong base |
|---|---|
| Its archive was erased as damaged, or its engine was restored to an earlier state | A start took the first remaining row, or the log's start |
| Its disk was rolled back, and no witness noticed | It skipped to a committed entry, as if it had not been in that entry's quorum |

The first came with the archive. By reading, 0.2.0 has the second too.

**Fix.** A standby reports only what its process has learned: a leader's released index, or a skip beyond the bound of its survey. It cannot have acknowledged such an entry before its start.

**Rejected.** Not releasing entries on a tail's acknowledgements. A and B then commit without b, so b can skip and drop them anyway.
Taking the lower of both standbys' bases fails too, because a tail is needed exactly when one standby is down.

**Elsewhere.** A wiped standby is never created again under its ID. The base still decides what a standby retains and hands off, which is all that it has.

**Cost.** After a standby's restart, a newly elected leader may grant no tail until the other standby answers, and writes then wait for the snapshot. No format changes.

**Tests.** `retain_entries_in_second_zone_after_other_standby_loses_its_archive` and `retain_entries_in_second_zone_after_other_standby_is_rolled_back`. Without the fix, the shard never recovers in either.
