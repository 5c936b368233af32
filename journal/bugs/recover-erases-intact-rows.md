# A recovery erased intact rows around a damaged block

**Found by** an independent model-run review of [the recovery of a damaged survivor](recover-never-finishes-with-damaged-block.md), before its release. One flipped byte in a small table cost 1,367 of 22,000 objects.
108 of them were newer than that table. They were lost too if the block was readable again 8 s later, and no salvage had them.

**Cause.** The second recovery deleted the block's whole key range. A block of a small run spans many blocks of the other runs, and the command erased it about 1 s after its start.

**Fix.** The survivor lists the keys of every readable block and buffer in that range, looks each up through all runs, and rewrites the rows that it finds. A row below the damaged block thus stays only if that table's filter excludes its key.
The command also waits until the damage has lasted for 20 s, in which the node reads the block again every 3 s.

**Test.** `list_only_current_rows_in_span_of_damaged_block` covers the engine. The two callers were checked only on real processes.

**Cost.** A damaged survivor's shard serves 20 s later. Its worker reads and rewrites up to 32 MiB, and erases the rest of a larger range. A read error that lasted longer than 20 s [still cost the block's rows](recover-erases-unreadable-rows.md).
