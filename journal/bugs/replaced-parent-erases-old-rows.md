# A replaced parent erased the rows of a split that it had missed

**Found by** reading, in an independent model-run review of the recovery's fixes.

A voter missed a split, and the parent was recovered from another node, with a new voter on the first. That erased the child's rows
there, which are the last copy if the child's other voters are lost.

**Cause.** A removal and a snapshot keep such rows as [old rows](catch-up-erases-last-copy-of-child.md). The third way to narrow a claim,
the creation of a replica in place of an earlier one, erased both ranges.

**Fix.** It keeps the part beyond the new range as old rows.

**Other places.** The erasure that makes room for a full copy uses the same function, and keeps nothing.

**Cost.** As for other old rows.

**Test.** `keep_rows_of_missed_split_when_recovery_replaces_parent`.
