# One verdict on a node's health

**Problem.** Four functions were named `is_down`, and none said since when. Each leader therefore derived a voter's downtime from four fields of its peer,
and the controller compared report times with its timeout in three places. [A review](structure-review-0.4.0.md) asked for one verdict with its start time.

**Choice.** `NodeHealth` has the only `is_down`, and each state but `Unknown` and `Live` carries its duration. Two functions produce it:
`PeerView::get_health` from heartbeats, and `Measurements::get_health` from load reports. The planner had this type already, and the other crates now share it.

| Option | Why not |
|---|---|
| One source of evidence | A node has at most 256 peers, so the controller cannot judge every node by heartbeats. Reports need a controller, so no failover may depend on them |
| A verdict that the liveness thread stores in the view | The end of a start's wait is a time. Workers would learn of it up to a heartbeat later, unless every such change woke them |
| No timer in the leader | A lossy voter is down only if it is also behind, which only its leader knows. The leader also keeps the earliest start while one cause follows another |
| A downtime that continues through the peer's restart | A process that restarts within the failure timeout and never becomes live would get standbys after 15 s instead of 2 s |

`PeerView::is_live` stays a field, because the request path reads it without a clock. Whether a node is itself unreachable is no verdict of its own:
`Worker::is_unreachable` combines those on its peers. The client's `is_suspect` judges a connection, and is unchanged.

**Step 1 changes no behavior.** The simulator's counters were equal before and after for 200 seeds and 10 with `--churn`, and so were the full traces of six seeds.

**Step 2 changes two cases**, so that the leader can read the verdict instead of the fields.

| Case | Before | Now |
|---|---|---|
| A peer's new process answers but never becomes live | Each leader counted the 2 s until standbys from its own first tick | A leader that begins after the start's wait counts from the first contact, as it already did from the addition of a peer that never answers |
| A peer becomes live and fails again within 0.5 s of its start | Down for leaders, but still starting for suspensions and rollback checks | Down for all |

The first case can only bring standbys earlier, by at most 2 s. In the second, a rollback check asks the peer up to 0.5 s earlier, and the peer's frames end no suspension
and no waiver, as for any peer that is down. No quorum and no lease depends on a verdict. The same 210 seeds pass, with other schedules.
