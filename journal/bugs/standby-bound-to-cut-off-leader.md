# A leader without a quorum kept a standby bound

**Found by** an independent model-run test of consensus, on real processes.

**Symptom.** During a zone's outage, a node lost its links to the other surviving zone. Its shards had no leader for as long as that lasted. Killing the node ended it.

**Cause.** Among three voters, a leader and one bound follower are a quorum, so a leader without a quorum binds nobody, and never had to step down. A leader and one standby are no quorum, yet every other quorum needs that standby. It asked for its release at each vote request, and the leader answered only if it no longer led.

**Fix.** A leader that is asked steps down if it has neither a lease nor a responsive quorum, and then releases the sender. Only a vote request causes the question, so a leader that nobody could replace stays.

**Safety.** A leader may step down at any time, and never leads that term again. The release follows, as it did.

**Elsewhere.** The rule does not depend on who asks, so it covers a joint configuration's voters. The test also cuts the leader off from all but the other zone's standby.

**Cost.** None.

**Test.** `replace_leader_that_reaches_only_one_standby`, which found no leader in 30 s before.
