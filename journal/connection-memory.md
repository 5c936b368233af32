# The memory of connections that stall

A node's pool counted admitted requests. It did not count what hyper and `h2` hold before a request exists or after it is refused, or the buffers of native connections.

These are the peak MiB of an empty node with `memory_mib = 256`, in one run each, without TLS. No client reads or finishes anything. A run stopped opening connections above 700 MiB, or after 12 s.

| Load | Before | After |
|---|--:|--:|
| 4,400 HTTP/1 headers of 60 KB that do not end | 282 | 61 |
| 4,400 idle HTTP/1 connections, each after a body of 400 KB | 327 | 144 |
| 4,400 HTTP/1 bodies of 15 KB that do not end | 196 | 203 |
| 32,000 such bodies on HTTP/2 | 559 | 131 |
| 100 HTTP/2 connections, each with 4,000 requests without a body | 1,236 | 86 |
| 8 such connections with 15 KB of headers per request | 744 | 86 |
| 4,400 header blocks of 64 KB that do not end | 393 | 64 |
| 100 connections with 4,000 errors each, and a window of 0; of 1 | 453; 391 | 57; 70 |
| 20 connections with 4,000 requests for `/metrics`, and a window of 1 | 767 | 63 |
| 50 connections with 4,000 `Health.Watch` streams | 527 | 52 |
| 12,000 native frames that stall after 16,000 bytes | 124 | 93 |
| 4,000 idle native connections, each after a request of 100 KB | 493 | 89 |

## Decisions

| Memory | Bound |
|---|---|
| Headers | A [scanner](../crates/server/src/frontend/request_scanner.rs) follows the received bytes, because hyper reports nothing before a request is complete. Without memory, the connection is closed |
| The read buffer of HTTP/1 | hyper doubles it when a read fills it, so no read returns 16 KiB |
| A request's path and headers | They are slices of a read buffer of 16 KiB, so an operation drops them before it waits for its body |
| A refused request that waits for its body | It waits only while half of the class is free |
| Errors, metrics and health streams | A [charge](../crates/http/src/stream_memory.rs) lasts until `h2` drops the response's bytes. With a window of 1, the request's task has ended long before |
| Refusals behind a full socket | The connection is not read until its socket accepts writes |
| Native buffers | Those of a node share a limit. A request that stalls while memory is short gets `retry_later` within 4 s, where it held its reservation for 20 s |

## Rejected by reading

- **Closing a connection whose refused requests wait.** An ordinary client can send thousands of `HEADERS` before their `DATA`, and under overload it must get `retry_later`.
- **Fewer streams per connection.** Excess calls would wait at the caller instead of being refused, and the product with the connections would still be unbounded.
- **A grace period before the close.** A connection fills its 4,096 streams in one poll.

An early reset makes `h2` count each late `DATA` frame as an error, and end the connection at 1,024. That limit is off, and the pause of reading bounds those resets instead.

**Tests.** `stay_within_memory_limit_under_incomplete_http_requests`, `stay_within_memory_limit_under_unread_http2_errors`, `refuse_a_stalled_request_only_while_its_account_is_short`,
`measure_an_incomplete_header_block_across_any_read_boundary`.
