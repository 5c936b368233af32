# A batch to a recreated bucket exceeded the memory limit

**Found by** an independent model-run test of the clients. A name had 500 deleted buckets. One batch of 1,000 small puts with request IDs,
as the Python client sends them, took a node with `memory_mib = 512` to 1,429 MiB. None of 3,000 puts succeeded, in each of two runs.
Without request IDs, all did, within 51 MiB.

**Cause.** The [concurrent search of deleted buckets](write-to-often-recreated-bucket.md) limited the calls of one operation, but not those
of the client. The batch started 500,000 calls at once, and no memory budget counted them.

**Fix.** All searches of a client share 4 MiB, and a call counts 2 KiB beside its write. Beyond that, an operation asks one bucket at a time,
and tries to start a search again after each answer. In one run, all 3,000 puts then succeeded, in 1.6 to 1.7 s per batch and within 60 MiB.

**Other places.** `list_garbage` has at most 4,000 filter calls per page for up to 4,000 buckets, and cannot be batched.
With 64 concurrent HTTP callers and 4 or 500 deleted buckets, a node of 128 MiB peaked at 51 MiB, and failed no call: it reserves 10 MiB for each.
A proxy's native callers needed [a limit of their own](garbage-listings-exceed-proxy-memory.md).

**Cost.** A search that waits for an unavailable shard keeps its share, so a few of them make the client's other searches sequential. The number of
requests is unchanged, so a batch to a name with thousands of deleted buckets can still exceed its timeout.

**Test.** `limit_the_requests_of_concurrent_outcome_searches`.
