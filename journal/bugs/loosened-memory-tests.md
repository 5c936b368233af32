# Two memory tests that had been loosened

**Found by** a model-run scan of the history.

**The gRPC batch of `scripts/check-memory`** went from 230 to 195 metadata entries per request in `2b77bc1`. The old case was wrong. Its 1,000 requests had
235,000 fields, and a gRPC batch has been limited to 200,000 since `228ecd1`, so the node refused it before decoding. With 195 entries it has exactly that
limit. The script now also sends 230 entries in 851 requests, the most that fit. Both gRPC cases passed with 32 callers, at 291 MiB of 1 GiB.

**`recovery.toml`** went from 384 to 512 MiB in `c685eda`, and later to 1,800 MiB with eight times the data. The original is back, unchanged, as
`recovery-low-memory.toml`.

In one run on a busy machine, no node was killed, the largest had 245 MiB, and 7 of 2.6 million operations failed. Its target of a p99 of 50 ms was missed.

## The deadline of the deletes of the largest records

When its script became `stay_within_memory_limit_under_deletes_of_the_largest_records`, a deadline of 120 s for all deletes became one for each batch that deletes any. A model-run review found that.

It hid no hang, but the test was slow because of a bug: [merges read each large block once per partition](large-blocks-delay-merges.md). In one run each on a busy machine, the deletes took 40 s
and each node read 6 GB before that fix, and 25 s and 3 GB after it.

The deadline of 120 s is back. It counts the time without the machine's I/O stalls, and without the share for which the nodes' threads have waited for a core. On an idle machine, that is nearly the elapsed time.
