# The proxy

## Problem

Only the Rust client routed, batched and failed over. A Go client with round robin over the nodes lost 6 s on a third of its
requests throughout a zone outage, and each node served gRPC on one thread.

## Native callers

| Option | Verdict |
|---|---|
| The proxy impersonates the nodes, and relays shard requests | Every caller would still hold the map and the catalog, and send 16 requests per listing. Not built |
| A separate client for proxies | A second implementation of failover and of unknown outcomes. Not built |
| The proxy answers the map request with a marker, and the client then sends whole operations | Chosen. One task on the existing router |

The caller assigns request IDs, so a write may reach several proxies. Bucket creation and deletion have none, and a paused proxy
could repeat them after a success. They report an unknown outcome in that case.

Outputs share their types with JSON. A field that JSON omits cannot be decoded from the positional encoding, and one added field
broke `get_bucket` that way. The test that compares a proxy's answers with a node's found it.

## Roles

Passing the caller's role to the nodes would prevent callers from sharing connections, or add a field to every request. The proxy
checks the caller's role, and the nodes check the proxy's. A sidecar therefore needs no administrator's key.

## Threads

Each thread has its own runtime and client, so no request crosses threads. The price is one connection per thread and node.

## The first attempt

The targets per core were 200,000 native and 40,000 gRPC operations/s. The first proxy reached 112,000 to 145,000 and 14,000 to 24,000.
In profiles, allocation and copying took a quarter of the native path, and the rest was flat.

| Change | Result |
|---|---|
| The readiness ping gets its own client | It had shared the load's memory limit, so an overloaded proxy could declare itself unready and refuse everything. At 108,000 offered to one core, the worst window went from 7% to 80% success. One run each, and only the second had cores of its own |
| Yield after 64 native requests, to keep them in the cache | **Wrong guess.** 6.9 to 8.9 µs, against 6.7 to 7.6 µs without, in three alternating runs (`ea6d90d` against `3c33889`). Removed |
| Dispatch gRPC without axum's router and tonic's server | 41 to 54 µs, against 56 to 61 µs. Both proxies ran side by side under the Go example, three times, on an overloaded machine. Alternating runs of `pipelined-callers.toml` at 27,000 offered to one core of a shared machine gave 42 to 74 µs per success, against 60 to 101 µs. Kept |

## Roofline

These are estimates from profiles. They assume that every access hits the cache, and that 12 requests share a packet.

| Work per operation | Native | gRPC |
|---|--:|--:|
| TCP and TLS, for two messages in and two out | 1.2 µs | 2.7 µs |
| `ClientCore` (`measure_core`) | 1.7 µs | 1.7 µs |
| Decoding and encoding | 0.6 µs | 2 µs |
| `h2` and hyper | | 9 µs |
| Operations/s per core | 285,000 | 65,000 |

## Cache misses

The flat profile was misleading: over half of its samples were in functions that only follow a pointer. At 200,000 operations/s and
15 ms, 3,000 operations of 1.3 KB are in flight, against 0.5 or 1 MiB of level 2 cache. A miss took about 200 ns on the shared
development machine.

Each row adds to the one above. It gives the highest rate that one core sustained in one run of `pipelined-callers.toml`, mostly with
a rising load, on reserved cores of that machine. Differences under 10% are noise.

| Change | Native | gRPC |
|---|--:|--:|
| Before, offered 216,000 and 45,000 | 0 within 4 s | 19,000, and 0 after 6 s |
| Records stay packed; binary request IDs; early rejection; callers share packets; small futures; no flush per gRPC response | 85,000 | 4,000 to 16,000 |
| `h2` gets 4 KiB at a time, and each request is polled at once | 110,000 | 19,000 to 32,000 |
| Connections start operations without a queue, and 16 responses prefetch their state together | 135,000 | |
| A LIFO cache of 64 blocks per size in the allocator. **Not kept** | 115,000 | |
| Each insertion into a slot map prefetches the next free slot | 150,000 | 39,000 |
| A cache of 256 KiB per size, which prefetches its next block | 192,000 | 33,000 to 44,000 |
| HTTP/2 requests run in their connection's task, 16 responses at a time. The nodes and the generator also got the allocator | 214,000 | 41,000 |

**Wrong guesses.**

- We expected passing records through to close most of the native gap. The proxy stayed near 100,000 with it.
- We expected a rejected gRPC call to be cheap. It cost 18 µs, because `h2` parsed the whole backlog before it yielded the first call.
- We expected LIFO reuse to keep freed memory in the cache. A round frees thousands of blocks before it allocates again, and even
  the slot that was freed last had left the cache. Only prefetching helped.

Not built: an HTTP/2 server of our own, which could save up to a third of a gRPC call; sharing a mutation among an operation, its call and
its request, estimated at 5%; and link-time optimization, which [every test binary would pay for](request-cpu.md#options).

## Overload

The connections read without limit into an unbounded queue, from which the client's task took 1,024 operations per round. Beyond
capacity that queue grew, every operation expired in it, and the proxy did not recover. gRPC calls waited at their callers, behind
a limit of 256 streams.

| Signal for rejection | Verdict |
|---|---|
| The age of a socket's unread bytes | With hundreds of connections every read empties its socket, while rounds grow without limit |
| The duration of a round | A pause or a busy machine would reject a light load. A starved thread would also shorten its batches, and lose throughput |
| **The requests of a round** | Chosen. Above 4,096 native or 1,024 HTTP requests in three consecutive periods of 25 ms, the thread admits that many per round |

On separate machines, callers of a starved proxy still waited 5 to 8 s. We looked in the proxy, but the queue was in the caller: a
forwarded call multiplied its timeout by `max_attempts` twice, and so passed the 8 s from which a call waits for its window.
