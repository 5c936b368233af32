# The search for intact blocks exceeded the node's memory

**Found by** an independent model-run test of the [salvage of tables](one-sector-disables-all-rows.md).

**Symptom.** With zeros in the last 5 MiB of one table, a node with `memory_mib = 128` reached 264 MiB at its start, against 28 MiB with
an intact table.

**Cause.** The search for the next intact block kept a hash map entry for each of up to 4 Mi bytes.

**Fix.** It keeps the starts of two windows of 200 KiB ([`block.rs`](../../crates/engine/src/table/block.rs)).

**Cost.** Blocks of over 200 KiB that directly follow damage may count as damaged too, and are then fetched from a peer. The search still
takes seconds for each table with megabytes of damage.

**Test.** `find_blocks_after_megabytes_of_damage_in_bounded_memory`, which measured 234 MiB without the fix.
