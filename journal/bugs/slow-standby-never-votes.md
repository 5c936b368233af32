# A standby with 200 ms syncs never voted while its shard was written

**Found by** an independent model-run test of limits. Twelve shards stayed in phase `Preparing`, and six stopped at the next failure.

**Cause.** The standby had to acknowledge the latest append. Each retransmission raised that index to the commit index, so every answer later than 100 ms was outdated.

**Fix.** A retransmission without entries leaves the index unchanged. The standby has still skipped to an entry at or after its creation. Unanswered appends [back off](../late-answers.md).

**Test.** `add_standby_with_late_answers_to_shard_under_load`.
