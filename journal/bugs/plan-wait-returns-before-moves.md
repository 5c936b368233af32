# `admin plan --wait` returned before the moves to added nodes began

**Found by** a model-run test of the operator's tools, on real nodes.

**Symptom.** Under a fluctuating load, the command exited 0 after 4 s with no replica on three added nodes. The moves began 5 and 33 s later.

**Cause.** The planner defers balancing for up to 90 s while the total rate changes, and the command took five empty plans for the end. The same held
for 10 s after a controller failover, and for 30 s after most nodes of a zone had started.

**Fix.** If no change is planned or in progress during one of those delays, the status lists the replica moves that the planner would return without
it as `planned_changes`. They are not directed. No message changes, so the command line of 0.2.0 waits too.

**Rejected.** Setting `is_awaiting_reports` would delay every drain by up to 90 s, and the command even if nothing is to move.

**Cost.** Such a status runs the planner once, in a read job. The reproducing script now returns after 118 s, with 18 replicas on the added nodes.

**Remaining.** The command still returns while balancing waits for a zone that is down, lagging voters, an overload or unmeasured shards. Those have no time limit.

**Tests.** `show_moves_to_added_nodes_while_load_fluctuates` and `show_moves_while_most_nodes_of_a_zone_have_just_started`.
