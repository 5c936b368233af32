# Empty buckets with rules delayed other buckets' expiry

**Found by** an independent model-run test of the storage.

**Symptom.** Beside 5,000 empty buckets with one rule, 100 records expired 128 s late.

**Cause.** Each bucket needed a step in each of its shards, and a worker starts 200 per second. Each tick also visited every bucket.

**Fix.** A bucket without rows has [no pass](../bucket-memory.md). A step covers up to 128 buckets. Passes after an update alternate with those that are due. Ticks use an index by due time, and running totals for the feeds' retention.

**Result.** The delay is 2 s. With 50,000 buckets it is 1.9 s, also after a zone's loss. Those idle nodes used 1.4 to 1.6% of a core, and 233 to 295 MiB of 1,024. Before, 45,000 buckets took 17%.

**Cost.** A new leader that has a bucket with rules and no time takes one seek for each stripe with rows, within the rate of scans. Rules that were set in the last second before a leader change wait for that.

**Tests.** `expire_a_record_at_once_beside_thousands_of_empty_buckets`, `expire_the_records_of_many_small_buckets_by_the_rate_of_rows`, `find_the_buckets_whose_new_rules_a_leader_has_not_scheduled`.
