# After the controller's recovery, an empty bucket was `bucket_not_empty`

**Found by** an independent model-run test of the operator's tools.

Three deletions of a bucket failed while one controller voter was down, and the controller was then recovered from that voter. Once the
bucket was empty, `delete_bucket` answered `bucket_not_empty` three times.

**Cause.** The controller numbered its attempts from 1 again. The shard had reopened the bucket at attempt 3, so it ignored the fences.

**Fix.** Attempts are numbered from the controller's era, and the [reconciliation](recover-splits-bucket.md) voids those of earlier eras
in every shard. That also lifts a fence whose attempt was lost, which had left the bucket unwritable.

**Tests.** `supersede_lost_entries_and_deletion_attempts`, and `reopen_bucket_whose_deletion_was_lost_and_ignore_its_delayed_requests`.
