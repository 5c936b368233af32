# A put with a timeout of 5 s had no answer after 8 s

**Found by** a [promise check](../promise-check.md#the-repetition-after-the-freeze) of nine nodes on an overloaded machine: 17 puts of 50 KB, from bursts of 400, at one node and one proxy.

**Wrong guess.** A body might wait for memory before its timeout starts. No body waits: one without memory is refused at once, and a call's wait for memory is subtracted from its timeout.

**Cause.** A put to a shard without a quorum uses its whole timeout, so every delay before the timeout starts is added to it. [An earlier fix](../promise-check.md#explicit_answer-the-timeout-started-too-late-on-both-sides)
subtracted the time since the socket last received data. That missed three waits, and a burst of large puts meets each more often than other calls do:

| Wait | Why it was missed | Fix |
|---|---|---|
| The TLS handshake of a new connection | The request is sent only after it, and so looks new | A first request that follows the handshake within 1 s counts from the connection's first bytes |
| A body beyond the socket's receive buffer | Its last byte arrives only once the node reads | The delay is read before the body, and the time to read and parse it counts |
| The queue of the thread's client | The deadline started when the client's task ran, which is after every connection that the burst had woken | It starts at the submission |

| A node is paused for 3.5 s while its peers stay paused; one run each | Before | After |
|---|--:|--:|
| Answer to a put of 290 KB | 8.51 s | 5.02 s |
| Answer to a put of 2.3 MB | 8.51 s | 5.04 s |

The run's history was not kept, so which wait caused the 17 is unknown. Their bodies fit the receive buffer, which leaves the first and the last, or a stall that spanned the deadline.
The report recurred after these fixes, and that record showed [a fourth cause, in the check](../promise-check.md#findings-of-the-seventh-check).

**Cost.** An upload that takes longer than its `timeout_ms` now gets `retry_later`.

**HTTP/2.** On a connection that keeps receiving, the latest packet hid the wait of earlier requests. Receive timestamps use the wall clock, which can jump. Each frontend thread now
[ticks](../../crates/server/src/frontend/pauses.rs) every 100 ms, and after a gap of 300 ms the backlog of a connection counts from the last tick. A request that arrived late in the gap loses up to that much of its timeout.

**Tests.** `count_timeout_of_first_request_from_the_start_of_its_tls_handshake`, `count_timeout_of_body_beyond_the_receive_buffer_from_its_first_byte`, `count_timeout_from_submission_while_the_thread_is_busy`,
`count_timeout_of_http2_request_from_before_a_later_packet`.
