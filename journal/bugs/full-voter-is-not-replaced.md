# A voter without room for its repair was never replaced

**Found by** the model that [let such a voter fall behind](full-follower-stops-shards.md), as that change's cost.

**Symptom.** Of six nodes, one with 64 MiB had missed twice as much. Its shards stayed at two current copies, although the other node of its zone had space. After the loss of another zone, they refused every put.

**Cause.** The node is live, so no repair applied. Only balancing moves replicas off a full disk, and that stops while half of the shards are behind or a zone is down.

**Fix** ([`repair.rs`](../../crates/placement/src/planner/repair.rs)). If a node has no space for puts, and a voter of one of its shards is behind or down, moving that replica is a repair.
The reports already have both facts. The limits on copies and on the target's space apply, and the moves end when the node takes puts again.

| Rejected | Why |
|---|---|
| Treating the node as decommissioned | It would lose all its replicas, and stop the splits of its shards where its zone has no other node |
| A report of the blocked repair | The first move can end that state while the disk still refuses puts, so the controller would have to remember it |

**Result.** In two runs on a busy machine, the node was ready after about 30 s, and no put failed after the zone's loss. In one with the loss 5 s after the node's return, puts failed for 11 s.

**Cost.** The disk counts again whenever a move has freed enough for deletes, but not for puts. Before the zone's loss, some puts were therefore refused in 8 and 13 seconds of the two runs, against 3 without the fix.
Each refusal is explicit, and reads continue.

**What remains.** After a zone's loss, each shard refuses writes until its move has ended. If no node of the full voter's zone has room, it refuses them until that changes: a commit must span two zones, and only one can store it
(`known_issue_refuse_writes_when_a_zone_is_lost_and_another_has_no_space`).

**Tests.** `move_voters_off_a_full_node_only_while_their_shards_are_behind`, `move_voters_off_a_full_node_during_a_zone_outage_while_its_zone_has_space` and `storage/zone_loss_beside_full_voter.py` fail without the fix.
`accept_writes_once_a_blocked_voter_has_moved_during_an_outage` shows that such a move can commit.
