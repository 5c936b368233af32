# Unrelated damage erased a node's old rows

**Found by** reading, in a model-run review of the recovery's fixes. A scenario then showed it. It was not run on real processes.

A node keeps [old rows](catch-up-erases-last-copy-of-child.md) because they can be a shard's last copy. One damaged block outside every
replica's range, or one read error there, erased all of them.

**Cause.** The repair of unclaimed keys deletes them. Old rows are unclaimed, so it dropped every range of them, to leave none with a gap.

**Fix.** That repair skips old rows, and rewrites their list, which is an unclaimed row too. A node does not offer a shard's old rows while
any of them is damaged: the recovered replica could never send a snapshot, and would supersede intact rows on another node. `admin recover`
uses that other node, or reports `no_survivor` until the rows are readable again.

Erasing only the damaged range was considered. A transient read error would still destroy the last copy.

**Other places.** The rows of an incomplete replica were offered despite damage, and now have the same check.

**Cost.** A bad block within old rows stays until a replica claims them or they are erased. The engine merges only above its run until then.
Damage that no read has found yet does not prevent the offer. No format changed.

**Test.** `keep_old_rows_through_unrelated_damage_and_transient_read_errors`.
