# A start that could not read its map erased the last copy of a shard

**Found by** an independent model-run review of the fixes to read errors, and shown on real processes.

**Symptom.** A node that was added after the bootstrap had [old rows](catch-up-erases-last-copy-of-child.md) of a shard whose other voters
were lost, and `admin recover --dry-run` named it as the survivor. It restarted while its `map` file was unreadable for 1 s. The command
then reported `no reachable node has a complete replica`. Without the read error, the shard was recovered.

**Cause.** A node erases old rows once its map shows no replica of their shard on it. A start without a readable map uses the bootstrap's,
in which an added node has no replica at all, so its first tick erased them. [Keeping the file](read-error-overwrites-map.md) did not prevent that.

**Fix.** A descriptor of generation 1 no longer causes the erasure. Old rows belong to the child of a split, whose generation is at least 2, so
such a descriptor is always outdated. This also covers a corrupt or missing file, which a rule for read errors alone would not.

**Cost.** The rows keep their space until the controller has sent the map.

**Test.** `keep_old_rows_through_a_start_that_cannot_read_the_map`.
