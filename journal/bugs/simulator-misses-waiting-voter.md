# The simulator required service after a third failure

**Found by** the simulator, with seed 31158 at `14c4605`.

**Symptom.** During a zone's outage, a standby's node was cut off, and its shard had no leader 5 s later.

**Cause.** The check was wrong. The two surviving voters had not heard each other for 3 s, and the zone failed with their link's arbiter just as that ended. That is a [listed wait](../necessary-waits.md), and one voter's status
named the arbiter. The shard served through its standbys, so the simulator gave no waiver, and took the shard for protected because both voters knew of the standbys.

**Fix.** The second failure and its 5 s are unchanged. If they end without service, every shard that has not served must have met these conditions before that failure:

- The heartbeats show a silent link between its surviving voters at the start of the outage.
- The status of one of them names a node of the lost zone, which it awaits as an arbiter.
- The failed node has one of its standbys.

The zone is then waived, and every shard must serve within 5 s. This applies a listed wait to a check that allowed none.

**Rejected.** A waiver before the second failure, which would hide other waits.

**Test.** The seed passes with the fix at that commit.

## Review

A model that did not write the change found it too wide. It also excused the failure of a voter, although the other voter and both standbys are a quorum without that link
(`serve_when_voter_fails_beside_link_whose_arbiter_is_lost`), and it accepted any awaited node. The conditions above are the tightened ones.

The wait after a standby's failure is necessary, given today's records. Each remaining quorum needs the link between voters B and C, whose only arbiter X is unreachable. Suppose that C resumes it, and B and C commit w.
Then B dies, C is rolled back, and the lost zone returns. X confirms the suspension, which replaces B's answer in C's survey. C, the absent voter and a standby then serve without w, because
neither of those two has received it. `known_issue_wait_when_standby_fails_beside_link_whose_arbiter_is_lost` shows the wait, and that the waiver of the named arbiter ends it.
