# A transfer order made a rolled-back voter campaign

**Found by** an independent model-run review of the Raft adapter, by reading. Only a test of one replica shows it. 200 delays of the order in a scenario lost nothing.

**Symptom.** A voter whose log was below the bound of its survey started an election when it received a transfer order. With the vote of a lagging third voter, it could have won without an entry that it had committed with the leader.

**Cause.** `handle_transfer_order` lacked the `is_current` check of every other campaign. Only the leader's witness stood in the way, and witnesses can lag.

**Fix.** A replica ignores the order until it is current.

**Cost.** None. A voter that has the leader's whole log is current.

**Test.** `follow_a_transfer_order_only_with_a_log_that_has_reached_the_bound`, which failed before.
