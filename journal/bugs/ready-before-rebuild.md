# A node reported ready, and removed its abandoned data, before its rebuild

**Found by** an independent model-run test of the controller.

**Symptom.** A node from `admin add-node` abandoned a damaged disk. Within a second it answered `/health` with 200, with 0 of 16
voters, and deleted the abandoned data. A replaced disk did the same once the map's changes exceeded one page.

**Cause.** Each worker compared its replicas with whatever map the node had, if that was newer than the bootstrap map, and kept the
first positive result for good. A stored map could predate all of the node's replicas, and the first page of a delta could lack them.
On initial nodes, a worker without a shard in the bootstrap map was complete at once.

**Fix.** A rebuild is now a state of the node ([`rebuild.rs`](../../crates/node/src/worker/rebuild.rs)). It begins when the node starts
without replicas or with abandoned data, or [loses a voter](healthy-without-replicas.md). The file `rebuilding` keeps it across
restarts. It ends, and only then is abandoned data removed, when all of this holds at once:

- The map has reached the version of the controller's latest answer, and the controller had been answering for 2.5 s. A controller
  that has just returned, or was recovered, has a stale map until the leaders have reported.
- Every worker has checked the same version. Each voter of that map votes and has the map's range, so no child is unknown. Each extra
  copy has its rows, and no rows are damaged.

The map is also stored whenever the set of the node's voters changes, and not only with a change 30 s after the last write.

## Rejected designs

| Design | Why not |
|---|---|
| Every start waits for the controller | A node that restarts without the controller would leave its load balancer, although it serves |
| Only the first start of a disk waits | A restart during the rebuild would trust the stale map again |

**Cost.** An added or rebuilt node is ready about 3 s after its first report at the earliest, and not while the controller is
unavailable. The data directory has one more file, which 0.2.0 ignores. If 0.2.0 began the rebuild of a replaced disk, that file is
missing, and the node relies on its own map.

**Tests** in [`readiness.rs`](../../crates/node/tests/scenarios/readiness.rs):
`keep_abandoned_data_until_replicas_of_confirmed_map_are_rebuilt`, `continue_rebuild_after_restart_with_every_replica_of_stale_map` and
`accept_map_of_returned_controller_only_after_leaders_could_report`.
