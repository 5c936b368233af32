# Parsing rejected batches left a node no time for the admitted ones

**Found by** an independent model-run test of the core.

**Symptom.** Two nodes had 0.4 cores and 256 MiB each, and the third was down. 300 connections sent batches of 1,000 gets over HTTP, and repeated them at once.
In the worst run, 1,000 gets/s succeeded. Other callers' requests with a `timeout_ms` of 1,000 took up to 4.6 s.

**Cause.** While calls waited for memory, only bodies of 256 KiB or more were refused before parsing. A batch has 45 KB, and the backlog limiter counts it as one request.

**Fix.** After a call of 4 KiB or more finds no memory, the next 64 such bodies of its connection that name its bucket are refused unparsed, as long as the queue is half full.

| Three pairs of runs on a busy machine | Before | After |
|---|---|---|
| Answered gets/s from second 5 to 20 | 1,000; 13,400; 16,100 | 40,500; 46,000; at least 19,700 |
| Longest request of the other callers | 4.6; 4.5; 0.3 s | 0.6; 0.8; 0.3 s |

**Rejected.** A lower limit for all connections would refuse other buckets' batches too. Weighting the backlog by size would reject batches that a node can serve.

**Cost.** On such a connection, another bucket's body is also refused if one of its strings equals the overloaded bucket's name.

**Limits.** A caller that opens a connection for each retry is not covered. The flooding callers still saw several seconds per call, which includes their TLS handshakes.

**Test.** `refuse_retried_batches_unparsed_while_calls_wait`.
