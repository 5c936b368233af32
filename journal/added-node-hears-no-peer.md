# An added node that heard no peer counted as healthy

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node that was added after the CA had been replaced refused every heartbeat. It answered `/health` with 200 and counted
as live. Moves to it never ended, and a decommission waited without naming a cause.

**Causes.** The replacement of the CA had put a new heartbeat key into the output directory. And a node without replicas has no peers,
so it was neither isolated nor unreachable. It never got a replica, because a leader first has to hear the target.

**Fix.** The [new procedure](ca-rotation-renumbers-nodes.md) keeps the key, and the one for the key itself includes `ca/heartbeat.key`.
While a node has heard no peer, the voters of the shards that its map gives it are its peers
([`readiness.rs`](../crates/node/src/worker/readiness.rs)). From the first move to it, it therefore answers 503 and reports itself as
unreachable. The controller counts it as down and cancels the moves, and a decommission names that. The node keeps those peers after the
cancellation, or it would look live again. It also logs refused heartbeats. A firewall that drops UDP has the same effect.

**Failed attempt.** Every node without replicas first had to hear the voters of an arbitrary shard. That worked, but such a node was a
peer for 10 s, and other scenarios that depend on the set of peers and arbiters failed. The fix adds only peers that the move needs anyway.

**Cost.** None for a working node. One that hears nothing still answers 200 until the planner first moves a replica to it.

**Test.** `report_node_without_replicas_as_unreachable_until_it_hears_a_peer`.
