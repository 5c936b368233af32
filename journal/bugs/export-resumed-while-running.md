# `export --resume` corrupted a running export, or continued another cluster's

**Found by** an independent model-run test. Both commands exited with 0, and the import found lines after the `end` line.

**Cause.** Nothing locked the file. Only a hold tied it to its cluster, and `--no-hold` has none.

**Fix.** An export holds an exclusive `flock`, and `--resume` compares the header's cluster ID before it changes the file. An export of cluster version 6 has no such ID.

**Test.** `refuse_to_resume_a_running_export_or_that_of_another_cluster`.
