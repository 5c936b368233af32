# Copies of large rows kept their space on a full disk

**Found by** a model-run test of small disks, and diagnosed by an independent model-run review.

**Symptom.** With records of 270 KB on a disk of 32 MiB, the engine kept 24 MiB for 16 MiB of rows, and deletes got `insufficient_storage`.
In the engine alone, 128 large rows took the space of 148 to 165, although merges should reclaim waste above 1%.

**Cause.** A block's whole size belongs to the run of the partition in which it starts, but its last, large row may be in a later partition.

| Event | Effect |
|---|---|
| A merge of the later partition copies or drops the row | The earlier run keeps the block, and no estimate counted it as garbage |
| The row is deleted | Its partition's garbage estimate was limited to the size of its runs, which omits that block |

**Fix.** A merge adds the values that it takes from such a block to the garbage of the earlier partition. The limit of an estimate includes shared blocks. The 128 rows now take the space of 131 to 133.

**Rejected.** A block of its own for each large row. Its fence is a short prefix of the key, which can still be in an earlier partition, and a longer fence would make the repair of a damaged index fail its checksum.

**Wrong guess.** An emptied disk that keeps 14 of 32 MiB is no sign of this bug: while space is not short, a buffer with few tombstones is not flushed.

**Cost.** A merge reads a shared block above 8,000 bytes twice. Copies that earlier merges have left stay until their partition's next merge.

**Test.** `reclaim_large_rows_in_blocks_that_span_partitions`.
