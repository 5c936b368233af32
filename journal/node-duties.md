# The node's duties leave the worker

**Problem.** Every worker had the state of the catalog, the map's updates, the load reports, the free space and the fence log, and only worker 0 used it.
[A review](structure-review-0.4.0.md) counted 21 lines that tested the worker's index. A method that lacked such a test would have answered from an empty catalog,
and each of 30 files could change that state.

**Choice.** `NodeDuties` owns it, and one worker holds that value. Each duty is a type with private fields. It gets a `WorkerHandle` for a call, with the effects, the log's progress
and the replicas' context, but no shard that it could change. On another worker the state does not exist. A request for a duty that reached one would stop the node, and only
`WorkerAssignment::find_request_worker` routes them.

| Option | Why not |
|---|---|
| A thread of its own | Fences and space levels are ordered with the worker's log writes, and the registry comes from the controller's replica. Both would need messages, and the simulator another kind of thread |
| One call per tick | It reorders the effects, so equal traces could not have shown that nothing else changed. The tick has three calls: for space, for reports, and once a second |
| The keepalives as a duty | Tried. Their only state is the time of each worker's last frame, which pacing and relays read too |

**Result.** No worker compares its index with a constant after its creation, and `Worker` has methods in 26 files instead of 30. Two lines still ask whether the worker has the duties: for the keepalives, and for
the queries for recovered shards. Both use only the worker's own timers. Suspensions and witnesses belong to [rollback protection](rollback-protection-interface.md).

One test of the index was needless. During a rebuild, every worker now compares the map with that of the abandoned disk. All must agree on the map's version before the result is used.

The simulator's counters were equal before and after for 200 seeds and 10 with `--churn`, and so were the full traces of six seeds.
