# A rebuilt voter that restarts waits for an absent voter that sends only heartbeats (open)

**Found by** the simulator, with seed 71707 at `14c4605`.

**Symptom.** A zone exchanged heartbeats but no data. A second voter failed and was rebuilt on another node, which lost power 1.5 s after its promotion. That voter then waited for the lost zone, while the standbys kept the shard
writable. When a standby's node failed too, the shard had no leader. Its status named the absent voter.

**Cause.** The target had not been a peer of the absent voter, and takes 2 s without a frame to count it as down. It restarted before it had suspended that link. Its survey then cannot rule out that the two committed a write that its disk has lost.
This is the first of the [necessary waits](necessary-waits.md), at a time when the outage is otherwise long established.

**Not attempted.** Delaying the promotion until the target has suspended its link to the absent voter would close this window. It needs a new message from the learner, and prolongs the time with one current copy, without bound if the
suspension's arbiters are unavailable.

**Workaround.** Start the named node, or run `admin waive`.

**Tests.** `known_issue_wait_when_rebuilt_voter_restarts_while_absent_one_sends_heartbeats`, and `restart_rebuilt_voter_once_it_counts_the_absent_one_as_down` for a restart after 5 s. The simulator has no exemption for it, so a seed can fail this way.
