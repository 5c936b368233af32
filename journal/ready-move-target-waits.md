# Two shards waited for a lost zone although their restarted voter was ready

**Open.** No fix has been tried. It was seen once with real processes.

**Found by** the [promise check](../docs/promise-check.md) at `8692df4`, with `--only faults --nodes 9 --slice 1 4 --rate 400`, in `replace_initial_nodes`.

**Symptom.** Node 14 had just been added, and was taking over the voters of node 4. Their zone was killed and started again after 0.5 s. Another zone was killed 0.9 s later.
The check exempts the shards of nodes that are not ready at that time, and node 14 was ready. Two of its three shards had no leader for the 21 s until the other zone returned.
`get_status` named the lost voter in `awaited_nodes`. No write was lost, and no answer was wrong.

**Suspected cause, not confirmed.** One of the shards is known to have moved to node 14 in the seconds before the kill. `is_voter_missing` in
[`readiness.rs`](../crates/node/src/worker/readiness.rs) goes by a replica's own descriptor. A replica that restarts without its promotion would not delay readiness,
although its shard needs its vote, and it needs the lost voter as a witness. The [listed waits](../docs/guarantees.md#when-a-shard-waits) do not cover a ready node.

**Test.** `known_issue_report_restarted_move_target_as_ready_before_it_can_vote` restarts both ends of a move, and delays the target's rollback survey. If they stopped 170 to 290 ms
into the move, both are ready, and the shard has no leader for 10 s after its leader's failure. Without the delay, no stop time failed.

**Possible fix.** At a start, let the target of a pending move delay readiness until it is current. The node would then stay unready while that replica waits for a witness.
