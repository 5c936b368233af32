# A decommission waited for a voter in another zone

**Found by** the rerun of [an earlier case](returning-node-never-reports.md) on real processes, which release 0.3.0 had passed.

**Symptom.** One of three nodes was stopped, and the other two were replaced. The decommission never ended. During a zone's outage, neither did that of a node with third copies.

## Standbys

**Cause.** A leader moved a standby off an emptied node only once it had found another. A zone that is left with one node has none.

**Fix.** The standbys leave if the registry has too few other nodes for a new pair, and both voters are reliable. If such a node is registered but down, the command still waits.

**Cost.** Those shards no longer survive a second failure, which promise 4 offers only with two nodes per zone.

**Test.** `remove_standbys_if_decommission_leaves_no_node_for_one`. `move_standby_off_decommissioning_node_only_if_its_zone_has_another` required the wait.
Its successor, `move_standby_off_decommissioning_node_once_another_of_its_zone_is_live`, keeps every assertion, with a spare that is down instead of missing.

## Third copies

**Cause.** A descriptor has one extra copy, so the planner [could not add the new one first](decommission-drops-third-copies.md).

**Fix.** The planner names the new node in its place. The leader keeps the old learner until the new one is complete, and reports it, so the controller keeps its node registered.
The same frees the only target of a leaving voter. The leader starts no move that would promote the retained copy in place of a live voter. Learners are in no quorum.

A second field in the descriptor would have changed a stored format, and every reader of the map.

**Cost.** Cluster version 8, and one field in the reports. If no node has space for the copy, the command waits, because a shard would lose its third copy.

**Tests.** `replace_extra_copies_of_decommissioning_node_before_dropping_them` and `retain_replaced_extra_copy_until_its_replacement_is_complete`.

## An independent model-run test

Each run lost a zone, decommissioned a node with third copies, and added a fault during their replacement. Puts and gets ran throughout, and found no stale or lost version.
Every shard accepted a put within 1 s of the check after the fault, and `admin verify` passed once the zone had returned.

| Nodes | Fault | The decommission |
|--:|---|---|
| 9 | The decommissioned node was killed, or the zone returned, or eight crashes hit it, the target and the leader | Ended |
| 12 | The shard's follower was killed | Ended |
| 9 | The target was killed, and was the only other node for standbys | Moved every replica, and named the standbys |
| 6 | The shard's leader was killed | Named the third copies, for which no node remained |
| 6 | The target was killed, and then decommissioned instead | [Waited without a cause](failed-replacement-blocks-decommission.md) |

The changed tests are as strict as before. The standby test keeps its three assertions, and the case that it dropped required the bug.
`keep_extra_copies_of_live_node_until_its_decommission_loses_no_third_copy` has the same body below cluster version 8, and its counterpart requires a third copy in every round.
