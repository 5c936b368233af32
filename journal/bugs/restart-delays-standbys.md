# A restarted leader left its shards without standbys for 15 s

**Found by** an independent model-run test of faults, on real processes.

**Symptom.** During a zone's outage, survivors were restarted one at a time. Some shards then had no standbys although every survivor was ready, and the next stop left them without a leader.

**Cause.** A restarted node has never heard the lost voter, and counted its downtime from each of its own elections. It removed both standbys 5 s after one failed, and added new ones only at 15 s.

**Fix.** A voter that the process has never heard may have been down for any time, so it gets an eighth of the delay, which covers a first contact. The search for new nodes also starts when a standby fails, not after both have left: it reaches one more candidate per second, and the first is usually the failed one.

**Rejected.** Taking the existing standbys as proof of the downtime. A leader that is elected between their removal and the next addition has no such proof.

**Elsewhere.** The target of a rebuild has never heard the lost voter either, and gets the same rule. With two nodes per zone, no standby can exist while one of them is down, and they return within a second of its start.

**Not changed.** Both standbys still leave to replace one. The shard is unprotected from the standby's failure anyway, and this adds under 1 s. Overlapping two pairs would need another quorum rule. No quorum, vote or survey changes here.

**Cost.** A leader that is elected while a peer starts can add standbys that leave again seconds later.

**Test.** `replace_standby_at_once_under_leader_that_never_heard_the_absent_voter`. The replacement took 15.6 s, and now takes under 6 s.
