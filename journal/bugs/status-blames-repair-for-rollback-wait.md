# `status` blamed a repair for a wait that a waiver ends

**Found by** the promise check's `repair_zone`, on three and nine nodes.

**Symptom.** One zone was lost, then a second, and the first returned. All shards waited for the second, and 2 of 78 or 5 of 155 also had `repair_bytes`. `status` said of those that
`admin waive` does not end their wait, and the promise check, which allows no wait for a repair, reported them.

**Cause.** Their leader was in the surviving zone, and had stayed in its term. The returning voter's node was live and far behind, so the leader estimated a repair. But that voter
could not finish its survey, and no repair was running. The wait was the same as that of every other shard.

**The wait is necessary.** [Both cases](../necessary-waits.md) have two executions that the reachable nodes cannot tell apart: the only arbiter on three nodes, and the zone that failed last on more.
Neither a leader's old term nor an extra copy is evidence: the two other voters can elect a leader and commit without either. The [sketch](../old-disks.md) that ends the wait would let the restore of a zone lose writes in one more way, and was not built.

**Fix.** The client reports the repair of a leader that does not serve only if no other voter awaits a node. The promise check is unchanged, and still rejects a wait for a repair.

A model-run review found that at first an extra copy or a move's target counted too. No commit needs those, so their wait hid a real wait for a snapshot, from the operator and from the promise check.
`report_repair_while_only_an_extra_copy_awaits_a_node` failed before.

**Limit.** A shard with both kinds of wait shows its repair only after the waiver.

**Cost.** None.

**Tests.** `report_no_repair_while_its_receiver_awaits_a_node` failed before. `end_wait_of_lagging_voter_for_zone_that_failed_last_by_waiver` shows that the waiver makes such a shard writable without its snapshot.
