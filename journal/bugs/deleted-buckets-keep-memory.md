# Deleted buckets kept memory for good

**Found by** an independent model-run test of the storage.

**Symptom.** After 20,000 deletions of buckets with 64 stripes, idle nodes of 128 MiB had 174 to 192 MiB.

**Cause.** Leaders kept and loaded the descriptor of every deleted bucket. The catalog purged only four buckets per second.

**Fix.** A leader keeps [one bit](../bucket-memory.md) once the bucket's feed has expired. Until then the descriptor stays without its rules, and counts against new feeds. The catalog checks up to 128 buckets or 4,096 stripes per second.

**Result.** Nodes have 40 to 56 MiB after 20,000 deletions, and 61 to 82 MiB after 99,000, which took 17 minutes on a busy machine. A run of 200,000 did not fit in the time.
That is still about 0.3 KB per deletion. The deletions outran the purges, which would explain a part of it, but the cause was not measured.

**Remains.** The rows stay on disk, and a new leader reads them. A bucket that was restored in place keeps its descriptor in memory.

**Tests.** `keep_a_few_bits_for_each_deleted_bucket`, `discard_the_rules_of_a_deleted_bucket_whose_feed_remains`, `reopen_an_archived_bucket_`, `count_the_feeds_that_deleted_buckets_may_have_only_against_a_new_feed`.

**Independent check.** In a model-run test, the original script passed with 38 to 49 MiB after 16,000 deletions. A deleted bucket with 150,000 released blobs listed all of them, and accepted no put, after the planner's splits by size. It listed them after a recovery too.
Recoveries that lost deletions showed two bugs: [lost rules](returning-bucket-loses-rules.md), from this fix, and [returning buckets](lost-deletion-in-earlier-page.md), from before it.
