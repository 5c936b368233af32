# One unavailable shard disabled a quota

**Found by** an independent model-run test of the documented assumptions.

**Symptom.** With one of 18 shards unavailable, a quota of 100 accepted 6,968 objects in 30 s.

**Cause.** A check needed the counters of every shard.

**Fix.** After 500 ms without an answer, it sums the shards that have answered, except those that share a stripe with a missing one. If that reaches a limit, they get a verdict without a share,
so they reject writes and keep requesting checks. The verdict has no new field, so shards of 0.4.0 follow it too.

**Result.** The last put is accepted 0.4 s after the limit. With 640 stripes and a quota of 1,000, it is 1.2 s. Memory was not measured.

**Tests.** `send_a_verdict_without_a_share_once_the_available_shards_have_reached_the_limit`, `omit_the_counters_of_a_shard_that_shares_a_stripe_with_an_unavailable_one`.

**Independent check.** A model-run test found no fault. Five splits divided the stripes of a bucket with a quota of 300, and one of its 13 shards was unavailable. The last put was accepted 0.6 s after the others had reached the limit,
and the usage equalled a listing afterwards. After deletes, rejections lasted for the 9 s that were observed and then ended; the documented bound is 10 s.
