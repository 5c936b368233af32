# A restore put back versions that a client deleted while it ran

**Found by** an independent model-run test.

**Symptom.** In a versioned bucket, a restore in the source that lacked the changes since the backup put back 5,645 of 6,000 versions that were deleted after its start, and exited with 0.

**Cause.** The shard looked for a later write only in the key's newest version. The deletion of a version leaves an older one or none.

**Fix.** With versioning, the condition also fails if a request's outcome has a version above the watermark. The expiries of lifecycle rules and relocations do not count.

**Cost.** Such a put reads the key's outcomes. A client's concurrent deletion of a noncurrent version can also make the key a conflict.

**Test.** `keep_every_kind_of_concurrent_write_without_the_changes_since_the_backup`.
