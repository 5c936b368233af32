# The feed of all buckets reordered a key's changes across a recreation

**Found by** an independent model-run test of the documented assumptions. For 197 of 2,000 keys the old bucket's delete came last, so a mirror lost them.

**Cause.** The buckets of one name have different shards, and a page sorted only its own changes.

**Fix.** A range stops at a recreated bucket's change until every other range has passed that creation (`recreation_order.rs`). Bucket IDs and a read that has caught up prove that without a clock. The cursor's layout is fixed, so a stamp 10 s after `created_at` counts too.

**Rejected.** Merging all shards by time would let one unavailable shard stop the whole feed, and is wrong as soon as two shards' clocks differ by more than a recreation takes.

**Cost.** For 10 s of changes after a recreation, a page needs up to two more rounds. A shard that is unavailable since then delays the ranges with that bucket. The reader looks up each bucket once in its node's catalog.

**Tests.** `order_a_recreated_bucket_after_its_predecessor` and `return_the_changes_of_a_recreated_bucket_after_those_of_its_predecessor`.
