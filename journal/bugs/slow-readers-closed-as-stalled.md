# Clients that read steadily were closed as stalled

**Found by** an independent model-run review of [the fix for stalled connections](stalled-connections-deny-reads.md).

**Symptom.** At `memory_mib = 256`, three HTTP/1 clients read batches of 7 MB at 200 KiB/s each. One lost its connection after 4 MB. So did an HTTP/2 client that read 45
concurrent responses at 1 MB/s, with 36 of them unfinished. Before that fix, all were served.

**Cause.** Progress meant that hyper took a response's next 256 KiB. The kernel accepts writes to a full socket only about a megabyte apart, and HTTP/2 interleaves its streams, so that
none reaches its next frame for seconds.

**Fix** ([`connection.rs`](../../crates/http/src/connection.rs)). Progress is 256 KiB that the client's host has acknowledged, by `TCP_INFO`. Responses are one frame again.

**Cost.** The first check counts what the connection delivered earlier, so a stall can last 3 s longer before it is detected.

**Test.** `keep_a_slow_connection_that_reads_while_the_budgets_are_short` now receives bytes without taking a frame, and requires the closure 3 s after they stop.
Both cases pass on real processes.
