# Many gRPC calls on one stream

## Problem

A unary call cost a proxy 25 µs, of which a profile gave 14 to its HTTP/2 stream: frames, HPACK and a future of its own. The goal was 90,000 operations/s per core, or 11 µs.
Batches already cost less, but they make independent callers wait for each other, and hold one kind of operation.

## Options

| Question | Chosen | Otherwise |
|---|---|---|
| The message | A `oneof` of the unary requests. The server finds each field's method in the descriptors, and passes its bytes to that method's parser | Decoding a `CallRequest` would need a second copy of the checks for unknown fields and field counts |
| Too many calls | `retry_later` beyond 4,096 in progress | To stop reading is the usual backpressure. But `h2` closes a connection whose unread DATA frames have too much overhead: by its source, about 2,500 frames of 50 bytes with our window. A client may send one frame per message |
| Where the stream runs | In the connection's task, which polls it after each 4 KiB | In a task of its own, it would run only after the connection had read up to 1 MiB, and hit that limit |
| What polls the calls | A future beside the response body | hyper polls a body only while the client's window is open. A client that stopped reading would keep its permits, with no unsent response to time out |
| Python's message types | The server's reflection service | Generated code in the package goes stale with each field, and binds it to one version of `protobuf` |

Responses that are ready together share one chunk, which holds their permits and is one entry in the budget of unsent responses. A rejection has no permit, so a stream ends when
rejections meet that budget. A streamed call weighs 2 in the backlog limit, against 4 for a unary one and 1 for a native one.

Python sends 1,000 requests per stream and waits for all of them, which reuses the retry loop of batches. It is a convenience for mixed requests, and was not timed.

## Measurements

On an otherwise idle machine with 32 AMD EPYC cores, six nodes and one proxy core, at commit `416ca624`, in three alternating runs. That proxy reached the nodes with [datagrams](datagrams.md) where they fit.

| Call | Offered per second | Succeeded | Proxy CPU per success | Write p99 |
|---|--:|---|---|---|
| Unary | 45,000 | 100%; 99.1%; 89.8% | 22.3; 22.5; 24.9 µs | 40 ms; 91 ms; failures |
| Streamed | 90,000 | 100% each | 11.1 µs each | 40; 44; 27 ms |

The core was full in those runs, partly because it fills spare time with smaller packets. No higher rate was tried there.

Before that, and over TCP only: `pipelined-callers.toml --tls --proxies 1 --grpc --stream-calls`. On six cores that compilers shared, one run at 90,000 operations/s took 11.1 µs per success, and rejected 2.5% in its first
three seconds and none later. Two more runs, beside more compilers, served only 62,000 to 69,000. The profile is flat: `memmove` has 14% from dozens of callers, the allocator 8%, and the kernel 5%.
