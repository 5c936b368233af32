# The simulator required service after a third failure

**Found by** the simulator, with seed 31158 at `14c4605`.

**Symptom.** During a zone's outage, a standby's node was cut off, and its shard had no leader 5 s later.

**Cause.** The check was wrong. The two surviving voters had not heard each other for 3 s, and the zone failed with their link's arbiter just as that ended. That is a [listed wait](necessary-waits.md), and one voter's status
named the arbiter. The shard served through its standbys, so the simulator gave no waiver, and took the shard for protected because both voters knew of the standbys.

**Fix.** The second failure and its 5 s are unchanged. If they end without service, every shard that has not served must have met these conditions before that failure:

- The heartbeats show a silent link between its surviving voters at the start of the outage.
- The status of one of them names a node of the lost zone.
- The failed node is one of its voters or standbys.

The zone is then waived, and every shard must serve within 5 s. This applies a listed wait to a check that allowed none.

**Rejected.** A waiver before the second failure, which would hide other waits.

**Test.** The seed passes with the fix at that commit.
