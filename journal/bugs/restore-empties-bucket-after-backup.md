# A restore emptied a future-dated bucket that was newer than the backup

**Found by** a model-run review of [restore-trusts-wrong-clocks.md](restore-trusts-wrong-clocks.md). With an `--as-of` after the backup's end, `--delete-newer` deleted a key from before that time, and exited with 0.

**Cause.** Only the backup's changes could refute a wrong `created_at`, and it had none of that bucket.

**Fix.** In that case, the restore first reads the source's changes for their times. A recorded lead of a commit clock now also covers the time that this clock needs to catch up.

**Cost.** Each process then reads the changes since the backup's end once more, of all partitions.

**Test.** `keep_the_earlier_writes_of_a_future_dated_bucket_that_is_newer_than_the_backup`.
