# An import continued in the successor of a bucket that was recreated meanwhile

**Found by** the model-run author of [the check for `--range`](range-import-fills-recreated-bucket.md), by reading. A test then showed it on real processes, also without `--range`.

**Symptom.** A bucket was emptied, deleted and created again during an import. The later lines went to the new bucket. With `--range` the command reported that
at its end. Without it, the command exited with 0, and had not checked the new bucket's versioning.

**Cause.** The command checked a bucket once, but its writes named it, and a write follows a recreation.

**Fix.** Each write carries the `creation_token` of the checked bucket (`Operation::WriteToBucket`). The client, or the proxy, treats every other bucket of the name as absent,
and the import stops with exit code 3. Nodes are unchanged, so this holds at cluster version 5 too.

**Elsewhere.** `--start-line` skipped the check of the `bucket` line, so a continued import put several versions of a key into a successor without versioning, where all but
the latest are lost. It now checks the versioning at the bucket's first object (`refuse_to_continue_an_import_in_a_bucket_with_other_versioning`).
`export` reads by name, but compares the bucket [after each page](export-of-recreated-bucket.md) and before it writes that page.

**Rejected.** Bucket IDs can repeat after two recoveries. Falling back to a write by name at a proxy of 0.2.0 would keep the bug without a warning.

**Cost.** One more read from the controller for each bucket. An import through a proxy of 0.2.0 fails with exit code 2, and names the remedy.

**Tests.** `import_no_object_into_bucket_that_is_recreated_meanwhile` and `import_no_object_through_proxy_into_bucket_that_is_recreated_meanwhile`.
