# Two shards waited for a lost zone although their restarted voter was ready

**Found by** the [promise check](../../docs/development/promise-check.md) at `8692df4`, with `--only faults --nodes 9 --slice 1 4 --rate 400`, in `replace_initial_nodes`.

**Symptom.** Node 14 had just been added, and was taking over the voters of node 4. Their zone was killed and started again after 0.5 s. Another zone was killed 0.9 s later.
The check exempts the shards of nodes that are not ready at that time, and node 14 was ready. Two of its three shards had no leader for the 21 s until the other zone returned.
`get_status` named the lost voter in `awaited_nodes`. No write was lost, and no answer was wrong.

**Cause,** shown by a scenario, since the real run cannot be repeated. One of the shards is known to have moved to node 14 in the seconds before the kill. `is_voter_missing` in
[`readiness.rs`](../../crates/node/src/worker/readiness.rs) went by a replica's own descriptor. A replica that restarted without its promotion did not delay readiness,
although its shard needs its vote, and it needs the lost voter as a witness. The [listed waits](../../docs/guarantees.md#when-a-shard-waits) do not cover a ready node.

**Fix.** After a start, the target of a move delays readiness until it is current, unless its log is empty. The leader promotes only a target that has acknowledged the log, so one in its first
snapshot is no voter. A target that is created later has finished its survey before that, and leaves a ready node ready.

**Safety.** Readiness gates no vote and no commit. It does end the rebuild of an abandoned disk, which now happens no earlier than before.

**Cost.** A node that restarts during a move is ready only once that replica has caught up, and not while it waits for a voter that is down.

**Test.** `report_restarted_move_target_as_ready_only_once_it_can_vote` restarts both ends of a move, and delays the target's survey. Without the fix, if they stopped 170 to 290 ms
into the move, both were ready, and the shard had no leader for 10 s after its leader's failure.
