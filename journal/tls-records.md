# TLS records outside rustls

## Problem

With 1,800 clients, TLS took 6.1% of a saturated survivor's core, or 2.4 µs per operation. The cipher needs about a fifth of that. The rest were cache misses and copies in rustls: the connection,
two boxed keys, a receive buffer of 4 KiB, two queues, and an allocation for each record. A connection is used every 70 ms, so all of that is cold, and rustls exposes no address to prefetch.

## Options

| Option | Result |
|---|---|
| rustls's unbuffered API | Not built for records. It drops the receive buffer, but keeps the boxed keys, the queues and both allocations |
| Kernel TLS | Not built. It needs a module, and moves the same cold state into the kernel, where nothing can prefetch it |
| Extract the secrets from tokio-rustls's connection | Not built. It returns no key schedule, so a key update would end the connection, and it may hold a partial record |
| **rustls's unbuffered handshake, its `KernelConnection` for key updates, and ring's AEAD** | Chosen ([`tls_records.rs`](../crates/transport/src/tls_records.rs)) |

The price is 300 lines of security code. They parse a five-byte header before authentication, and everything else after it. All TLS connections use them, HTTP included: a second path would have
kept two handshakes, and the HTTP tests bring other TLS libraries. The unit tests use a complete rustls connection as the remote end.
OpenSSL 3.0 was also run against a node, with all three cipher suites, padding, fragments, a `HelloRetryRequest` and both kinds of key update.

Two behaviours differ from rustls. A key update at the cipher's limit does not request one in return.
A handshake message may take 64 KiB with its record headers.

## Result

One run of six nodes at 16,000 operations/s per core with a zone down, on an Intel Xeon (model 207). Two survivors had each build. Figures are percent of the core, from 6 s of `cpu-clock` samples.

| User-mode work | Before | After |
|---|--:|--:|
| Receiving and decrypting | 3.1 | 0.9 |
| Encrypting and writing | 3.0 | 1.0 |
| Queueing responses, with their prefetches | 0.9 | 0.5 |
| All reading and writing, with the codec and epoll | 12.8 | 8.5 |

**Wrong guess.** The first handshake loop expected rustls to stop after the last handshake record. A server continues to its traffic state in the same call, so every accepted connection failed.

An independent model-run review compared 30 crafted records between the builds, and found that an invalid one got `close_notify` from the HTTP port in place of a fatal alert. The stream now sends
that alert (`answer_an_invalid_record_with_a_fatal_alert`). The sockets of workers and clients close without one, as they always did.

## What remains

The kernel's network code takes 25% of that core, or 10 µs per operation, and no function in it exceeds 1.6%.

| Part | Share | Option | Why it was not built |
|---|--:|---|---|
| The client's TCP input, which loopback charges to the sender | 9% | None | A real network moves it to the client, and brings the node its own |
| The node's own sending | 8% | [Datagrams](datagrams.md) | See there |
| Receiving, without acknowledgements | 3% | One io_uring submission per round | It removes at most the system calls' entries and the descriptor lookups, 1.6%, and [a prototype](datagrams.md#problem) gained nothing |
| epoll | 1.5% | Likewise | Most of it is the first access to the socket, which would move to the receive |
| Acknowledgements that a receive sends | 1.5% | `MSG_PEEK`, and a second call after the response | Linux acknowledges at once when a second request precedes the first response. The second call would take half of the gain |
| Delayed acknowledgements, whose timers run on the node's core | 1.5% | The client acknowledges each response itself | It only moves work between the cores of one machine, and adds packets |

The load generator takes 46 µs per operation at that rate. The driver's reads and writes take a quarter of it in the kernel, and the cold state of 1,800 clients most of the rest.

Waking a generator's idle thread is also charged to the node's send. That takes about 1 µs on this machine, and [8 µs on an AMD EPYC](latency-tail.md#where-the-time-goes). As an experiment, the generator's threads slept for 400 µs before
each blocking `epoll_wait`, so that most responses woke nobody. In one run of each at 6,000 operations/s per core, the notification fell from 1.4 to 0.8% of a survivor's core. That changes the benchmark, and makes no node faster.
