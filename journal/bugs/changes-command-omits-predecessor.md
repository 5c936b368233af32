# `zonemeta changes BUCKET` omitted a deleted bucket of the name

**Found by** the model that fixed the order of recreated buckets, and reproduced by an independent model-run test. After a recreation, `--start-time` printed one of three changes and exited with 0. A cursor from before the recreation was `invalid_argument`.

**Cause.** `list_partitions` returns the partition of the name's newest bucket.

**Fix.** The command reads the catalog entry, and prints the feed of each earlier bucket to its end first. A cursor selects the bucket whose partition decodes it. A start time before the last request ID of a purged bucket is `cursor_expired`.

**Cost.** The catalog does not record whether a purged bucket had a feed, so that error also follows one that had none.

**Limited credentials.** They cannot read the catalog entry, so they first got only the newest bucket, with exit status 0. The selection has moved from the command into an [operation](../../crates/client/src/tasks/feed_partitions.rs),
which the node runs with the credential's binding. It returns no bucket of another tenant, and reports a purged one only if the credential had it. A new field of `list_partitions` was rejected, because a server of 0.4.0 would drop it silently.

**Tests.** `print_the_changes_of_every_bucket_of_a_name_in_order` and `print_the_changes_of_every_granted_bucket_of_a_name`.
