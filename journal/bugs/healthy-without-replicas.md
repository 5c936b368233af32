# `/health` was 200 on a node that had erased its replicas

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `admin recover`, a lost node returned with its disk and erased its superseded replicas. `/health` was 200 throughout
the rebuild. A model-run test of storage also saw 200 on nodes that could read none of their rows.

**Cause.** Any tombstone excused a missing shard, as if it had moved away. Readiness was computed until it first held, and never again.
It ignored damaged rows.

**Fix** ([`readiness.rs`](../../crates/node/src/worker/readiness.rs)).

- Erasing a replica starts a [rebuild](ready-before-rebuild.md), unless the newest descriptor shows that the voter has moved or is
  moving away. No tombstone counts during a rebuild. This also covers an old disk that is attached again.
- Readiness is computed at every tick, so a running node that a recovery gives an empty voter is unready too.
- A node is unready while it has damaged rows.

Evaluating the old condition at every tick would have turned healthy nodes unready. These cases keep a ready node ready:

| Case | Why it is no loss |
|---|---|
| A voter is the source of a move, or installs a snapshot | It has been a current voter in this process, and is still a member |
| The map has a child whose split the node has not applied | The parent has its rows |
| A child or a migrating shard is between two workers | The node has its claim |
| The map lists a voter that has moved away, perhaps for long without a controller | Its tombstone exists, and no rebuild is running |

In one run on ten real processes under writes, the healthy nodes answered all 53,463 polls with 200 through 60 splits, the moves to an
added node, a decommission, a zone's loss and return, and the loss of two of the controller's voters.

**Cost.** At first, a range that was damaged on all of its replicas [made all their nodes unready](overlapping-damage.md). A
node that returns after its replicas were rebuilt elsewhere may answer 503 until it reaches the controller.

**Tests** in [`readiness.rs`](../../crates/node/tests/scenarios/readiness.rs): `stay_unready_after_erasing_replaced_replica_of_old_disk`
and `become_unready_until_damaged_rows_are_repaired`. `stay_ready_through_split_move_and_restart_without_controller` guards the other
direction, and also passes without the fix.
