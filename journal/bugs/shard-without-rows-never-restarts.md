# A shard of which no node had rows stayed unavailable for good

**Found by** a model's reading of `admin recover`, and shown on six processes. After the disks of all three voters were wiped, the command reported
`no_survivor`. The shard's keys could never be written again, and every listing and bucket deletion that touched it failed.

**Cause.** Each recovery started from a replica or from old rows.

**Fix.** With `--shard`, the command restarts such a shard empty. A mistake would erase the real replicas, so every registered node must confirm that it has no claim
and no old rows in the range. A silent node, a damaged copy and a parent that missed the split each prevent it. The shard's age is lost with its state, so its
reconciliation assumes the highest, which keeps new versions above those of earlier reconciliations.

**What remains.** The controller cannot restart empty. Nor can a shard of which some node has unusable rows, until that disk is wiped.

**Cost.** The shard keeps outcomes up to one retention longer at first. Format: one field in `OldRowsOrder`, which no release has.

**Tests.** `restart_named_shard_of_which_no_node_has_rows`, which was an expected failure, `refuse_empty_restart_on_node_with_any_rows_of_the_range` and
`assign_versions_above_those_of_old_shard_after_restart_without_rows`.
