# Open: a node abandons an unreadable disk beside two damaged voters

An independent model-run review of [the rule for read errors](read-error-at-start-abandons-disk.md) suspected it by reading. A second one showed the decision in a scenario, and not on real processes.

- **Symptom.** Both other voters of a shard have lost the same rows, and the third node has read errors for 5 s at its start. It abandons its disk, which has the
  only intact copy. The directory stays, because the rebuild cannot end, but the node never opens it again.
- **Cause.** `can_rebuild_node` decides from `get_status`, which does not show damage.
- **Considered, not implemented.** A flag in the status changes a format, and misses [damage that no read has found](unread-damage-removes-last-copy.md). A complete fix needs both voters to read
  all rows of the node's shards first. Only a running replica can request that, and this node cannot start one.
- **Test.** `known_issue_abandon_unreadable_disk_beside_two_damaged_voters`.
