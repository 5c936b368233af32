# One bucket's calls made a proxy refuse all others

**Found by** a model-run audit of the journal. [abandoned-calls-block-node.md](abandoned-calls-block-node.md) had left it open.

**Symptom.** One native caller sent up to 25,000 gets per second, with a timeout of 30 s, to a bucket whose shard had no quorum. Of 100 gets for a healthy bucket through the same
proxy thread, 0, 21 and 47 succeeded in three runs.

**Cause.** A thread's client admits 64 MiB of operations, whatever their buckets. HTTP's limit per bucket covers neither native calls nor small ones.

**Fix** ([`bucket_shares.rs`](../../crates/client/src/bucket_shares.rs)). Once half of the 64 MiB is in use, further operations count toward their bucket, which may hold three times the free bytes. This applies to
the threads of proxies and nodes, on every interface. The Rust client's default is unchanged.

**Result.** 100 of 100 gets succeeded, in three runs.

**Not changed.** The buckets also share the client's congestion window. In the run with 21 successes, on a heavily loaded machine, it caused 75 of the 79 refusals. It caused none in the runs with the fix.

**Cost.** One bucket gets 56 MiB per thread. Names are hashed to 256 counters, so one other bucket in 256 is refused with it.

**Test.** `admit_other_buckets_while_one_holds_all_the_bytes_that_it_can`.
