# Nodes that heard only their own zone counted as up

**Found by** the simulator's lasting faults, in 3 of the first 1,100 runs.

**Symptom.** Heartbeats between one zone and the others were dropped, while TCP passed. The planner started moves from one of its nodes to another, which never
ended. Both nodes counted as live from then on, one reported ready, and the shards never got their third copy.

**Cause.** A node counted as down only if all its peers were. The target of a move takes the shard's voters as peers, which includes the source in its own zone.

**Fix.** A node with a voter, or with a move to it, is down and unready unless a peer in another zone is live.

**Failed attempt.** Applying that to every node failed `erase_damaged_archive_once_two_voters_have_its_entries`: a standby in the leader's zone takes part in
commits without hearing any other zone.

**Cost.** None.

**Test.** `report_nodes_as_unreachable_and_unready_while_they_hear_only_their_own_zone`.
