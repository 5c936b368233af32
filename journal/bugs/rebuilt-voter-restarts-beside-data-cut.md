# A rebuilt voter that restarts waits for an absent voter that sends only heartbeats (open)

**Found by** the simulator, with seed 71707 at `14c4605`.

**Symptom.** A zone exchanged heartbeats but no data. A second voter failed and was rebuilt on another node, which lost power 1.5 s after its promotion. That voter then waited for the lost zone, while the standbys kept the shard
writable. When a standby's node failed too, the shard had no leader. Its status named the absent voter.

**Cause.** The target had not been a peer of the absent voter, and takes 2 s without a frame to count it as down. It restarted before it had suspended that link. Its survey then cannot rule out that the two committed a write that its disk has lost.
This is the first of the [necessary waits](../necessary-waits.md), at a time when the outage is otherwise long established.

**Failed attempts.**

| Attempt | Result |
|---|---|
| While a voter is down, promote a learner only 5 s after its addition, by when it has suspended the link. This was implemented | The wait ends. But the shard needs its leader and both standbys for those 5 s. A standby that failed 3 s after the move began left it without a leader (`lose_standby_just_after_the_copy_of_a_rebuild`). That takes one further fault, where the wait needs a restart and a failure, and no waiver helps. A message from the learner would shorten the delay only to the 3 s that the suspension needs here |
| Let the survey skip the absent voter if the other voter and both standbys answer. This was only analyzed | Unsafe. The absent voter can have a pre-vote of the target and a standby, and then the target's vote. The target is rolled back, and votes for the other voter in the same term. The delayed request then reaches the standby, and that term has two leaders. At the survey, all reachable disks are as in the harmless case |

**Workaround.** Start the named node, or run `admin waive`.

**Tests.** `known_issue_wait_when_rebuilt_voter_restarts_while_absent_one_sends_heartbeats`, and `restart_rebuilt_voter_once_it_counts_the_absent_one_as_down` for a restart after 5 s. The simulator has no exemption for it, so a seed can fail this way.
