# A move off the last live voter blocked the rebuild

**Found by** an independent model-run test of faults, on real processes.

**Symptom.** A decommission was moving voter A when B failed during C's outage. After 90 s the shard still had one live voter, and the planner planned nothing.

**Cause.** A leader does not promote its own replacement, and had nobody to transfer to. The planner repaired no shard with a pending move, and cancelled a move only for its target's sake.

**Fix.** Urgent rebuilds have their own, first pass in the planner. It cancels the shard's other move, and starts no move off its last live voter.

| Other place | Result |
|---|---|
| Stuck moves and unfinished extra copies fill a node's copy slots | Confirmed by the planner's test. A waiting rebuild cancels one such copy per node and round, and no other copy takes the slot. Exceeding the limit instead would have divided the bandwidth |
| The leader fails in the move's joint configuration, and the source is elected | Stuck too, and a joint move cannot be cancelled. The source now transfers to the incoming voter |
| The same move's confirmation | It waited for two voters of the new half, of which only one was live. It now also proceeds once the promoted voter has the log up to `LeaveJoint` without a tail |

**Safety.** The confirmation erases the source, which may have one of the two copies of the standbys' base entry. The source's acknowledgements count only up to `LeaveJoint`, so a complete replacement with that entry takes over every such copy. A transfer to an incoming voter is an [ordinary election](returned-voter-cannot-lead.md#safety).

**Cost.** A cancelled copy starts over later.

**Tests.** `cancel_other_copies_for_the_rebuild_of_a_shard_with_one_live_voter`, in which 25 shards were never rebuilt, and `finish_move_whose_source_is_the_last_live_voter`, which timed out.
