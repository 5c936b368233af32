# A restarted learner was promoted before its survey

**Found by** the simulator, in seed 30651 of `a15339d`.

**Symptom.** During a zone's outage, a shard entered a joint configuration, and then waited for the lost zone.

**Cause.** A move's target had caught up, and crashed. When its node was live again, the leader promoted it by its earlier acknowledgement. A learner's survey needs only two voters, but this one now found itself a voter, and needed the lost one too.

**Fix.** The leader promotes a learner only while that is bound to it in its node's current support epoch. It answers, and so binds, only after its survey.

**Elsewhere.** The empty replacement of a wiped voter is promoted without an answer, but only while both other voters are live. A target that restarts after its promotion is a voter that restarts, which the documented waits cover.

**Cost.** None. The rule only delays a proposal.

**Test.** `promote_no_learner_by_an_acknowledgement_from_before_its_restart`, which finds no leader on `a15339d`. A first version stopped the target just after its snapshot, and passed. An extra copy as the target holds the window open.
