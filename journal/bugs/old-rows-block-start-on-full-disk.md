# The first start after 0.2.0 blocks on a full disk if the node has old rows

**Found by** an independent model-run review of [old rows at cluster version 5](removed-parent-erases-unknown-child.md), on real processes. The bug is open.

- **Symptom.** A node with old rows ran 0.2.0, and another program filled its disk. Its next start with this release logged only "starting", and continued once space was freed.
- **Cause.** `discard_old_rows` flushes the engine, and tables get no space from the file `reserve`.
- **Rejected, by reading.** Without the flush, a crash could restore the stale list after `start-nonces` has stopped showing the downgrade. `admin recover` could then choose a survivor that has no rows.
  Keeping no old rows at version 5 would again erase the last copy of a shard.
- **Remedy.** Free some space. The node now logs a warning before the flush.
- **Test.** `known_issue_need_free_space_to_discard_old_rows_after_a_downgrade`, expected to fail.
