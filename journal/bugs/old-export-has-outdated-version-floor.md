# An export by 0.3.0 ignores the recovery epoch of an upgraded cluster

**Found by** an independent model-run test. **Partly open.**

**Symptom.** The command line of 0.3.0 exported a cluster in epoch 20. An import with `--without-source-inventory` continued in epoch 8, so a key's version went backward.

**Cause.** The import derives the export's epoch from `version_floor`, which 0.3.0 computes without epochs.

**Fix.** For a file without a source, the seven assumed epochs also count from the epoch of each revision.

Beyond epoch 7, nodes and proxies also refuse the list of buckets to a program of 0.3.0. Its export starts with that request, which is also that of `bucket list`, so that fails too.

**What remains.** A cluster of 0.4.0 has no such refusal. Its file without a record from the latest epochs equals the export of a cluster that never left version 6. Refusing all such files would make them unusable once the inventory is lost.
The only floor that is right for both would use up every epoch of the target. `--source-inventory`, or the current command line, gives the right versions.

**Tests.** `refuse_the_bucket_list_of_version_6_beyond_epoch_7`, `exceed_the_epoch_of_the_revisions_in_an_export_without_a_source` and `known_issue_repeat_versions_after_an_export_that_shows_no_epoch`.
