# The only live voter waited for an election that nobody could hold

**Found by** an independent model-run test of limits. With syncs of 700 ms, a zone and a second node down, a pause of 2 s of a shard's only voter stopped its writes for 9.8 to 13.1 s.

**Cause.** During the pause, a learner copied an entry from a standby, which [raises its term](standby-announcement-deposes-leader.md). That deposed the leader as it resumed. It then waited for the sync of the new term, and for the time of
another voter's election: two syncs of up to 1.5 s, and jitter. The standbys' pre-votes then waited for the syncs of other shards' entries.

**Fix.** A voter that is no candidate, and has no other live voter, asks for pre-votes after the backoff alone, also with an unsynced term. A standby's pre-vote waits only behind a vote of its own shard, as a voter's does.
Both change only when a pre-vote is sent, which promises nothing.

**Wrong guess.** The leader seemed to step down for a `CheckLeader`, but only a candidate causes one, and the log had the next term.

**Result.** On real processes, with the pause just after a learner's snapshot, the longest gap was 10.4, 13.1 and 12.4 s before, and 4.2, 7.6 and 7.6 s after.

**Cost.** None measured. The learner [no longer deposes](standby-announcement-deposes-leader.md) the leader, so the first test now has a standby do that.

**Tests.** `only_voter::*`. In the first, the shard serves again after 2.9 s instead of 7.8 s. In the second, the pre-vote took 1.35 s without the fix.
