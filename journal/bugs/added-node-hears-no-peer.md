# An added node that heard no peer counted as healthy

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node that was added after the CA had been replaced refused every heartbeat. It answered `/health` with 200 and counted
as live. Moves to it never ended, and a decommission waited without naming a cause.

**Causes.** The replacement of the CA had put a new heartbeat key into the output directory. And a node without replicas has no peers,
so it was neither isolated nor unreachable. It never got a replica, because a leader first has to hear the target.

**Fix.** The [new procedure](ca-rotation-renumbers-nodes.md) keeps the key, and the one for the key itself includes `ca/heartbeat.key`.
While a node has heard no peer, the voters of the shards that its map gives it are its peers
([`readiness.rs`](../../crates/node/src/worker/readiness.rs)). From the first move to it, it therefore answers 503 and reports itself as
unreachable. The controller counts it as down and cancels the moves, and a decommission names that. The node keeps those peers after the
cancellation, or it would look live again. It also logs refused heartbeats. A firewall that drops UDP has the same effect.

**Second fix.** A node that heard nothing still answered 200 until the first move to it. A node without replicas must now hear a voter of another zone once after each start. It tries the voters of one shard,
and of the next every 5 s. They remain its peers for 10 s, but as neither side needs the other, [no link is suspended](needless-suspension-blocks-standbys.md) and their silence is no isolation.

**Failed attempt.** The same rule was first given up, because six scenarios failed. Four assume that a spare node is no peer, so the harness now waits for that after adding one. Two had met real bugs:
[a revoked suspension](stale-map-revokes-restored-suspension.md), and one that passes since [tails are continued](restarted-leader-grants-no-tail.md).

**Safety.** Peers, readiness and the report of being unreachable gate no vote and no commit.

**Cost.** A node without replicas becomes ready only once it reaches another zone, and exchanges heartbeats with three nodes for 10 s.

**Tests.** `report_node_without_replicas_as_unreachable_until_it_hears_a_peer`, and `report_added_node_as_ready_only_once_it_hears_a_peer`, which was an expected failure.
