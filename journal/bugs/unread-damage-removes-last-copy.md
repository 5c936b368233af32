# Damage that nothing had read did not stop the removal of abandoned data

**Found by** the model that wrote [the removal](abandoned-data-blocks-rebuild.md), as its cost. A scenario showed it.

**Symptom.** A node rebuilt after abandoning its disk, and both other voters had unread damage in the same rows. When its disk became full, it removed the abandoned data, which had their last intact copy.

**Cause.** The removal relied on snapshot offers and heartbeats, which report only [damage that a read has found](abandoned-last-copy-removed.md).

**Fix** ([`source_scrub.rs`](../../crates/replication/src/replica/source_scrub.rs)). Once the removal is otherwise due, each missing replica asks both other voters to read its rows from their
devices, and the node waits for all answers. Damage that arises on both after that read is the loss of all three disks.

**Elsewhere.** A replica that [erases outdated rows](catch-up-never-fits.md) in place of a snapshot of changes had the same gap. It now drops the chunks until both have answered.

**Side effect.** `leave_the_space_of_puts_to_them_after_a_needed_snapshot_has_not_fitted` then failed. Its replica had erased its rows just after a source lost power, which the scrub prevents.
The snapshot of changes that remained stopped late, because its estimate seemed to fit. An attempt that repeats a failed one now stops whatever the estimate says.

**Cost.** Both erasures wait until the sources have read the rows, and a disk that is already full refuses puts for that long. Two new messages need cluster version 6. Below it nothing is erased for
these reasons, as in 0.2.0.

**Tests.** `keep_abandoned_data_on_a_full_disk_while_both_sources_have_unread_damage`, `remove_abandoned_data_only_after_both_sources_have_answered_a_scrub`,
`keep_the_old_rows_beside_changes_while_both_sources_have_unread_damage`.
