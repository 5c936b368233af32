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

The erasure on [a full disk](full-disk-erases-old-rows.md) was fixed later.

**Tests.** `recover_child_from_voter_that_left_the_parent_while_its_map_lacked_the_split`, `keep_old_rows_until_the_map_is_later_than_their_replica` and
`keep_rows_of_child_when_a_recovery_supersedes_the_parent_and_the_map_lacks_the_split`.

## Cluster version 5

At first there were no old rows below version 6. The node can return to 0.2.0, which can claim and erase a listed range without changing the list.
After the next upgrade, `admin recover` would report a survivor that has no rows.

**Symptom.** On five real processes, a node missed 69 splits, and most children then lost both other voters. After `admin recover`, 4 of 70 objects were readable.

**Fix.** The list is stored at version 5 too, and the first start after one of 0.2.0 erases it, with the rows that no replica claims. Both releases record each start in the
identity. This one first writes the nonces of that start and the previous one to the file `start-nonces`, so a latest start that the file lacks was one of 0.2.0.
A file that cannot be read counts as such a start. `admin upgrade` removes the file.

| Run, with the real 0.2.0 | Result |
|---|---|
| The same, with a restart of the survivor | 70 of 70 objects are readable |
| The survivor runs 0.2.0 before the recovery | The children cannot be recovered, as before. None is recovered from the list |
| It catches up under 0.2.0, half of the objects are deleted, and the cluster is upgraded | All 118 shards are consistent, and exactly the other half is readable |

With 0.2.0 on the wiped nodes, 2 and 9 of 95 shards needed a second `admin recover`. That release closes the connection at the query for old rows, so the client
no longer sends it one (`send_old_rows_order_to_no_node_of_version_5`).

The simulator runs only at version 6. A build that starts it at version 5 failed 51 of 300 seeds without the fix, nearly all in checks of imports or after a recovery.
With the fix it failed the same, and one more that recovered the controller and used no old rows.

**Cost.** One more small file at each start below version 6. After a lasting rollback, the rows keep their space until a replica of 0.2.0 claims their range.

**What remains.** A node that runs 0.2.0 erases the rows. So does one that learns of its removal before any map with the split, because the announcement of version 5 has no range
(`known_issue_erase_rows_of_missed_split_before_the_upgrade`). Keeping the whole range after such an announcement was built, and recovered that child. But it applies to every
move, and 61 of 300 seeds then never became healthy again, against none. Keeping it only for a replica that has not applied its own removal failed in 61 too.

**Tests.** `recover_child_from_old_rows_before_the_upgrade`, `discard_old_rows_durably_after_a_downgrade`, `keep_rows_that_a_replica_has_claimed_during_a_downgrade` and
`detect_downgrade_after_a_crash_at_any_operation_of_a_start`.
