# One bucket's overload refused another bucket's calls on the same connection

**Found by** an independent model-run review of [another fix](retried-batches-take-processor.md), on real processes.

**Symptom.** One gRPC channel carried 200 concurrent batches of 1,000 gets for one bucket, which waited 100 ms after each rejection.
Of another bucket's calls on that channel, 2 of 65 puts with 4.5 KB of metadata and 8 of 67 batches succeeded. Before that fix, all did. No data was lost.

**Cause.** After a call found no memory, its connection refused the next 64 bodies of 4 KiB or more, whatever their bucket.

**Fix** ([`call_memory.rs`](../../crates/http/src/call_memory.rs)). The connection remembers that call's bucket, and refuses an unparsed body only if it has the name as a whole string.

**Cost.** A search through bodies of up to 256 KiB, on such a connection and only while calls wait for memory.

**Test.** `parse_bodies_of_other_buckets_on_a_connection_with_retries`.
