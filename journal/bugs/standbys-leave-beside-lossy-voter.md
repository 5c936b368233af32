# A shard retired its standbys beside a lossy voter, and stopped serving

**Found by** the simulator, with seed 44742 at `9bf18dd`.

**Symptom.** A zone was cut off, and a surviving voter lost 60% of its packets. Its shard served through its standbys until the planner began to move that voter. From then on no write committed for 10 s.

**Cause.** The move's target held a standby, and the standbys leave before such a promotion if two voters are live. The lossy voter was live and current at one instant, so the leader retired them.
Every commit then needed that voter, also those of the move. The same happened when the absent voter returned with packet loss while another was down.

**Fix** ([`standby_membership.rs`](../../crates/replication/src/replica/standby_membership.rs)). Standbys give up their votes only if two current voters report no loss, all three are current, or a standby is lost.
A learner on a standby's node is then promoted beside that standby, as it is in a rebuild. Quorums are unchanged.

**Cost.** While the loss lasts, the shard keeps its standbys, and does not split. A standby on the new voter's node is replaced only after the promotion.

**Tests.** `keep_standbys_while_lossy_voter_moves_to_the_node_of_one` and `keep_standbys_while_returned_voter_is_lossy_and_another_is_down`. Seed 44742 passes at `9bf18dd` with the fix applied.
