# One unavailable shard failed the other gets of a batch

**Found by** an independent model-run test of the clients. Behind 150 such keys, 500 available ones got `retry_later`.

**Cause.** A batch runs 128 gets at a time, or 2 if records are large. Those of the unavailable shard held every slot until the deadline.

**Fix.** After a sixteenth of the timeout without a result, the limit doubles. Writes start before all gets.

**Rejected.** A limit per shard: a client of a proxy does not know the shards.

**Elsewhere.** By the code, each delete of the gateway's `DeleteObjects` has its own timeout, so available keys are delayed but do not fail. That is unchanged.

**Cost.** A batch of large records that stalls on overloaded nodes fetches more of them in vain.

**Tests.** `execute_operations_of_batch_behind_unanswered_gets`, which fails without the fix.
