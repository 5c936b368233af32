# The restore of one empty shard undid deletes in all others

An independent model-run test of the operator's tools found it by following `docs/operations/command-line.md` as written.

- **Symptom.** After `admin recover --shard` had restarted two of 12 shards empty, the documented `import --restore-deleted` exited with 0.
  It had also restored all 87 objects that were deleted in the intact shards since the export, although their garbage was acknowledged.
- **Cause.** The empty shard has no tombstones, so it needs `--restore-deleted`, and an import could not be limited to a shard. It also recreated deleted buckets.
- **Fix.** `admin recover` prints the empty shard's range of positions. With `import --range`, the command ignores every other key and creates no bucket.
  No request or stored format changed. Objects that were deleted within the range still return, because their deletes were lost with the shard.
- **Rejected.** A shard ID as the option. The import itself can split the shard, and a continuation with `--start-line` would then omit the child.
- **Test.** `restore_an_empty_shard_and_undo_no_delete_of_another`.
