# Open: a removed parent erases the rows of a child that its node does not know

This is a limit of [old rows](catch-up-erases-last-copy-of-child.md). An independent model-run review showed it in a scenario, and not on real processes.

- **Symptom.** A node is down during a split, and the parent then moves away from it. If it learns of the removal before any map with the split, it erases the
  child's rows too, although it is the child's voter. If both other voters are lost before they have sent a snapshot, `admin recover` finds no survivor.
- **Cause.** Only the node's map bounds the erased range. An unreadable `map` file is not needed, because the stored one lacks the split too.
- **Considered, not implemented.** Keeping everything while the map is the bootstrap's misses the stored map. Postponing the removal until the map shows it makes the child's
  snapshot wait for the controller, because the parent claims the range. Keeping the whole range as old rows if the announcement names a missed split may
  work, but lets a recovery of the parent use a removed replica's rows, which was not analyzed.
- **Test.** `known_issue_erase_rows_of_child_with_parent_while_the_map_lacks_the_split`.
