# One bad sector made all of a node's rows count as damaged

Found by an independent model-run test of the storage.

## How it showed

Each of three nodes lost one sector, in different tables, where the last block meets the index. After a restart, none of
500 keys was readable, although every row had two intact copies.

## Cause

Rebuilding the index gave up at the first damaged block, and replaced the table by one damaged block that might hold any
key. A flushed table is a run of every partition, so no node had an intact range to offer.

## Fix

A start keeps every block that passes its checksum. The bytes between two intact blocks become one damaged block, for
the keys between theirs. Blocks have no marker, so the next intact one must be searched. Trying each start with each end
is quadratic; the linearity of the CRC makes it one pass with a hash table.

That alone passed the engine's tests and still read 0 of 500 keys on real nodes. The lost last block had no upper bound,
so it covered the bucket rows of every shard, which sort above records and outcomes, and which each election reads. The
manifest now has an upper bound of each table's keys. With it, three runs of three read 500 of 500.

| Rejected | Why |
|---|---|
| Start the metadata at a sector boundary | It needs a new table format or padding inside the last block, and does not help stored tables |
| A second copy of the metadata | After a rollback, 0.2.0 would take it for damage, and read every table at its start |
| Trust the last key at the end of the file | Its checksum also covers the lost index |

A range still needs one replica on which it is intact. If blocks of different flushes cover the same key on all three
nodes, no node can tell whether its lost block changed that key. A table of one block covers most keys.

## Cost

About 30 bytes per table in the manifest, which 0.2.0 reads as padding. A table has its bound from the first manifest
that this release writes. A salvaged table has no filter until a merge replaces it.

## Test

`lose_only_the_damaged_blocks_of_a_table_without_an_index`. `repair_a_truncated_or_missing_table` used to expect every
row to be damaged, and now expects only those of the lost blocks.
