# A removed parent erased the rows of a child that its node did not know

**Found by** an independent model-run review of [old rows](catch-up-erases-last-copy-of-child.md), in a scenario and not on real processes.

**Symptom.** A node was down during a split, and the parent then moved away from it. If it learned of the removal before any map with the split, it erased the
child's rows too, although it was the child's voter. If both other voters were lost before they had sent a snapshot, `admin recover` found no survivor.

**Cause.** Only the node's map bounded the erased range, and a map can be older than the proof of a removal.

**Fix.** The announcement carries the end of its sender's range. The node erases the rows below it, and keeps the others as old rows.

**Elsewhere.** A scenario showed each of these.

- A recovery that the fence reports can supersede the parent before the map has the split. The recovered descriptor now bounds the erasure.
- A map from before the node's addition made it erase old rows, because only the bootstrap's map counted as too old. Each range now stores its replica's
  generation, and only a later descriptor releases it.

**Rejected.** Postponing the removal until the map shows it makes the child's snapshot wait for the controller, because the parent claims the range. Keeping the whole range
needs no new message, but frees none of the parent's space until the map arrives.

**Cost.** Cluster version 6: one message, and one number in each range of old rows. The list of old rows has a new layout; no release has stored it.

**Limit.** Below cluster version 6 there are no old rows (`known_issue_erase_rows_of_missed_split_before_the_upgrade`). The erasure on [a full disk](full-disk-erases-old-rows.md) was fixed later.

These fixes for version 5 were rejected by reading, and not built. The node can return to 0.2.0 at any time, which knows no list of old rows.

| Approach | Why it fails |
|---|---|
| Store the list anyway | 0.2.0 can claim a listed range and erase it when the shard moves away. After the next upgrade the list offers that empty range as a copy, and `admin recover` reports a survivor that has no rows |
| Keep the list in memory | A restart leaves rows that nothing erases or offers |
| Postpone the removal or the parent's snapshot until the child has its rows | The parent claims the child's range, so the child's snapshot waits for it in turn |

**Tests.** `recover_child_from_voter_that_left_the_parent_while_its_map_lacked_the_split`, `keep_old_rows_until_the_map_is_later_than_their_replica` and
`keep_rows_of_child_when_a_recovery_supersedes_the_parent_and_the_map_lacks_the_split`.
