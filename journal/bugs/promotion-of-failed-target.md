# A move's target fails just after its promotion

Simulator seed 972, and 1 of 8,000 seeds before it: during a zone's outage, a move's target fails between `EnterJoint` and `ConfirmPromotion`. The shard serves on one voter and
its standbys, but is never repaired. The leader withholds the confirmation, because the move's source may have one of only two copies of the standbys' base entry. No other
membership change can follow an unconfirmed one, and the move can no longer be cancelled.

The leader now also confirms if the target is down, and a live extra copy in another zone than its own has the `LeaveJoint` entry. That entry is above the base entry, so two zones keep
a complete copy when the source is erased. The source has had no vote since `LeaveJoint`, so no quorum changes.

## A shard without such a copy

It waited for the target or the zone, while its standbys filled up. The planner now adds an extra copy in the target's zone once the leader has been the only live voter for 10 s although two
voters of the descriptor are live, which only a promoted target explains. The leader adds that learner before the confirmation. The rule above then confirms, and the usual repair promotes the copy.

A learner is in no quorum, so both halves of the ended joint configuration keep theirs, and the source keeps its rows until the same condition as before. Release 0.3.0 asserts that no
promotion is unconfirmed, so this needs cluster version 7.

| Rejected | Why |
|---|---|
| Making the source a learner | Its ID has left the configuration, and IDs are never reused. Its rows would need a new one |
| Moving back to the source | A second joint configuration would start before a majority is known to have left the first |

A zone of two nodes has no node for the copy, and waited at first. The leader's rule needs only another zone than its own, so the planner now uses that of the absent voter too.
A shard that serves on one voter has a live standby outside the leader's zone, so one of the two zones has a node (`add_extra_copy_in_absent_zone_if_that_of_failed_target_has_two_nodes`,
`replace_absent_voter_after_target_failed_in_zone_of_two_nodes`). At cluster version 6 the shard still serves without repair: a node of 0.3.0 would stop at that entry (`known_issue_repair_no_failed_promotion_at_cluster_version_6`).
Confirming without the copy would erase the only rows outside the leader's zone. Refusing such promotions would leave the move pending, which blocks the shard's extra copy and any decommission.

Tests: `replace_target_that_failed_after_its_promotion_by_a_later_extra_copy`, `add_extra_copy_in_zone_of_target_that_failed_after_its_promotion`.

## The extra copy could then be dropped

After that confirmation, the extra copy has the only rows outside the leader's zone. The planner still dropped it when its node was low on space, or promoted it and
cancelled that move, and the leader then erased it. The loss of the leader's disk would have lost every row.

A rule in the planner alone is not enough: its input is seconds old, and it reaches the removal by two paths. The leader therefore removes no learner that may have rows while the
standbys vote and no second voter has acknowledged the latest reconfiguration. That entry is above the standbys' base entry, and a voter acknowledges it only if it is
complete, or has a tail, which requires two complete voters. A new leader knows nothing of a learner's rows, and keeps it. No quorum changes, and other membership changes proceed.

The planner also stops choosing such a copy for space, because it would free none. The cost is that a node can fill up with copies of shards that have one live voter, until their rebuilds end.

Tests: `retain_dropped_copy_until_second_voter_has_its_entries`, `drop_no_complete_extra_copy_for_space_while_its_shard_has_one_live_voter`.
