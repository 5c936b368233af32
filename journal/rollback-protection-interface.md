# One interface for rollback protection

**Problem.** Rollback checks, suspensions, witnesses and the boot marker were separate types, and the node crate connected them. Their safety depends on the order of steps:
witnesses are logged before a suspension, an arbiter hears of a suspension only after its sync, and coverage counts, or enters the marker, only after its own. Those rules were spread over
`open.rs` and four files of the worker, with two locks in `NodeContext`, and any method of `Worker` could reach the state. [A review](structure-review-0.4.0.md) asked for one interface.

**Choice.** `RollbackProtection`, in the replication crate, has those rules and all of that state. A worker reports events to it, and takes messages from it. The node crate no longer names
`Suspensions`, `ShardsUnderCheck`, `CoveredReplicas` or `MarkerUpdate`, and `RollbackChecks` has no public field or method. The two locks are one, because the counts of contacts changed only under the other.

| Option | Why not |
|---|---|
| Fewer mechanisms | Each covers a case that the others do not: [old disks](old-disks.md), [the boot marker](boot-marker.md) |
| The protection inside `ReplicaContext` | Every replica could then reach the locks and the unsynced state. Replicas need only their checks, which stay there |
| The recorder as a [duty](node-duties.md) | The rule that a message waits for a sync would again span two crates |

Two steps stay outside, because they run on other threads: liveness compares the witnesses in heartbeats, and the log thread writes each synced position to the marker.
A replica still advances its own check, and the worker still withholds confirmations until it knows the recovered shards.

**Result.** No rule, record or message has changed. The simulator's counters were equal before and after for 200 seeds and 10 with `--churn`, and so were the full traces of six seeds.
