# Late votes restarted every election

**Found by** an independent model-run test of limits. With frames 1.5 s late between two survivors, the lost leader's shards had no leader for 42 s, and reached term 29. With 0.5 s and two flapping nodes outside those shards, they reached term 97.

**Cause.** A candidate that timed out discarded the vote that arrived next. Every change of the liveness view reset its backoff.

**Fix.** A candidate counts votes while it asks for the next term's pre-votes. Only the shard's own members reset the backoff. [late-answers.md](../late-answers.md) has the design, the safety argument and the cost.

**Elsewhere.** A leader took a quorum for unresponsive after 2 s, whatever its earlier rounds had taken. Rounds, appends to standbys, grants, handoff requests and rollback queries were repeated at fixed intervals. A repeated pre-vote waited for two syncs, and the latency of an ended stall could make a timeout 15 s.

**Tests.** `late_answers::*`.
