# `zonemeta changes BUCKET` omitted a deleted bucket of the name

**Found by** the model that fixed the order of recreated buckets, and reproduced by an independent model-run test. After a recreation, `--start-time` printed one of three changes and exited with 0. A cursor from before the recreation was `invalid_argument`.

**Cause.** `list_partitions` returns the partition of the name's newest bucket.

**Fix.** The command reads the catalog entry, and prints the feed of each earlier bucket to its end first. A cursor selects the bucket whose partition decodes it. A start time before the last request ID of a purged bucket is `cursor_expired`.

**Cost.** The catalog does not record whether a purged bucket had a feed, so that error also follows one that had none.

**Open.** A credential that is limited to some buckets cannot read the entry, and gets the newest bucket only.

**Test.** `print_the_changes_of_every_bucket_of_a_name_in_order`.
