# A rebuilding node removed the last copy of keys with known damage

**Found by** an independent model-run review of [the removal of abandoned data](abandoned-data-blocks-rebuild.md).

**Symptom.** A node abandoned its disk and began to receive a snapshot. Reads then found one key damaged on both other voters. When the node's disk became full 25 s later, it removed
its abandoned data, in three of three runs on real processes.

**Cause.** The empty replica's refusal made the range count as lost, and heartbeats omit lost ranges. Only a new offer would have reported it, but the node relied on the offer from before the damage.

**Fix** ([`row_repair.rs`](../../crates/replication/src/replica/row_repair.rs)). A peer's request for rows voids the stored offer, and a leader with any known damage says in its offers that the other
voters are not complete.

**Wrong guess.** Damaging many blocks showed nothing: a node with one repairable range reports that it is repairing.

**Cost.** After damage that was repaired, the removal waits until that snapshot ends or is offered again. [Damage that nothing had read](unread-damage-removes-last-copy.md) was fixed later.

**Test.** `keep_abandoned_data_on_a_full_disk_after_both_sources_find_damage_during_the_snapshot`.
