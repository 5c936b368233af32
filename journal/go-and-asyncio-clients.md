# The Go module and the asyncio client

## Problem

A model that evaluated 0.3.0 as an adopter would have written the retry rules three times. The Go example was no library, and Python in threads made 2,000 lookups per second.

## One definition of each operation

| Option | Verdict |
|---|---|
| A second Python class with 45 `async` methods | Every new operation would be written twice |
| Generate one class from the other | A generator and its output to maintain |
| **Each method returns a `Call` without I/O, and a decorator executes it** | Chosen. Overloads of `__get__` give each client its own types under `mypy --strict` |
| A Go method per operation | The same repetition |
| **The Go client is the `ClientConnInterface` below the generated one** | Chosen. It classifies a method by its descriptor. An unknown one counts as a write that cannot be repeated |

In asyncio, the operations that `StreamCalls` lacks use the HTTP transport in threads. Unary gRPC would need a second conversion of every body.
In Go, a batch is a set of streamed calls, so it needs no retry rules of its own.

## What an error may claim

An attempt counts as sent from the moment its bytes are handed to the connection. Until the server has accepted the stream, nothing is, so an unreachable endpoint gives `retry_later`.
A sent attempt without a response is always unknown, although the protocol says that a final status with an error code proves otherwise:
by reading, `grpc.aio` raises a status that it already has before it looks for unread messages. The retry settles the write anyway.
With the flag for a sent attempt removed, the tests of both clients fail, in Python also the one that pauses a real node and a proxy.

An abandoned attempt keeps its timer. Otherwise callers whose deadlines are shorter than an attempt would never leave a paused endpoint.

## Overload

A call keeps its permit during its backoff, so rejections lower the rate of attempts, and no second controller is needed. The cost is that an unavailable shard can hold the permits.
A call waits for a permit for half of its timeout at most: in a FIFO queue, each would otherwise start just before its deadline.

In one run each, Go had 31,300 puts/s from 1,000 goroutines, 26,700 from 20,000, and 34,000 from 24 clients with 1,024 each. The proxy rejected 3% of the attempts of the last run, and no call failed.

## Speed of asyncio

Client CPU per call, in three alternating runs of `python/measure_asyncio.py` with TLS, on one core of a machine with a load average near 50:

| Version | Small put; get, 256 tasks | Large put; get, 32 tasks | Small get, one task |
|---|--:|--:|--:|
| `grpc.aio`, and a conversion that inspects each field (`7073128d`) | 225 to 253; 274 to 318 µs | 3.0 to 3.4; 6.4 to 6.5 ms | 422 to 467 µs |
| Decoders cached per message type, and a loop of its own for locations | 154 to 229; 187 to 224 µs | 1.8 to 1.9; 1.5 to 2.1 ms | 348 to 437 µs |
| Also `h2` on asyncio's own sockets | 57 to 70; 48 to 65 µs | 1.5 to 1.8; 1.6 to 2.1 ms | 368 to 399 µs |

**Wrong guess: a stream makes `grpc.aio` fast.** It sends and receives one message per trip through its polling thread, and has no call for several.
With `h2`, a burst shares one frame and one system call, for 110 lines of framing. `h2` accepts no frame after `GOAWAY`, so the calls in progress at a graceful stop are repeated elsewhere:
with SIGTERM to a proxy under 64 tasks, the slowest of 10,771 puts took 137 ms.

A large record still costs about 2 µs per location, for protobuf's Python objects. The synchronous `stream_requests` shares the decoders.

**Wrong guess: `asyncio.Semaphore` with `asyncio.timeout` will do.** Of 100,000 puts in one `gather`, 36,000 to 49,000 succeeded before the others timed out. With a plain deque of futures, 62,000 to 75,000 did, in three alternating runs.

## Not built

The synchronous client's health checks, which pass many hung endpoints in one call. They came later, with [one choice of endpoint](one-endpoint-choice.md).

## Testing the module without a module proxy

`go/build` replaces each dependency by Debian's copy, in module mode. A separate module imported the client that way once. No current release of gRPC for Go was available.
Three runs of its tests under `go/build -race` found no race.
