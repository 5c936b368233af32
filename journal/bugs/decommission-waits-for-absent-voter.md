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
