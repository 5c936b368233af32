# A nearly full disk erased the last copy of a shard

**Found by** the model that wrote [old rows](catch-up-erases-last-copy-of-child.md), as their limit. A scenario then showed it. It was not run on real processes.

**Symptom.** A node had missed a split, and kept the child's rows because no other voter of the child reached it. Once its disk refused puts, it erased them.

**Cause.** `erase_unneeded_old_rows` gave up every range for space, without any evidence of another copy.

**Fix.** The free space no longer matters. A leader or candidate of the child claims the range with its first offer, which needs no space, and the map releases the
range of a child that has left the node. Old rows therefore last only while nothing shows that the child has another copy.

**Cost.** They can keep a disk full for that long, and the node's other shards then refuse puts. The rows took the same space before the split. No format changed.

**Tests.** `recover_child_from_old_rows_after_the_disk_was_full` and `replace_old_rows_on_a_full_disk_once_their_shard_reaches_the_node`.
