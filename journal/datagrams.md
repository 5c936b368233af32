# Small requests as datagrams

## Problem

With thousands of clients, few requests share a packet. TCP and TLS then took 22 of an operation's 38 µs, and three or four packets: the request, the response, and one or two
acknowledgements. A prototype with UDP and an AEAD cost 5.6 µs per request against 14.7; io_uring and QUIC gained nothing. It had no retransmission and no congestion control.
The path was to stay only if it gained 20% on `production.toml`, and was no worse under congestion, loss and overload.

**It is removed.** Commits `97cbb6bc` and `91ab09ef` have the code, its tests, `docs/datagrams.md` and the benchmark's `--tcp-only`. It had no independent review.

## Design

The client's core and the node assume a reliable connection. A rejection of a request means that it was not executed, which a duplicate would make false.

| Option | Why not |
|---|---|
| The core repeats a request whose datagram is lost | A loss would use up an attempt and a retry token, and look like a silent node. A duplicate could be rejected after the original has committed |
| Retransmit over UDP | It needs a timer per connection at the node, and a congestion control |
| **Retransmit over the TLS connection** | Chosen. Datagrams carry a second byte stream. After a gap or a timeout, both sides write its unacknowledged part to the connection |

The receiver accepts only the next offset. That gives exactly-once delivery and replay protection without a window, and the offset is the nonce. Only the client has a timer, which is
enough because a node sends datagrams only after receiving one, and the client's fallback ends that state. `deliver_every_request_and_response_exactly_once` checks this over 2,000 random
schedules with loss, duplication and reordering. The simulator does not model the path. Frames on the two paths can overtake each other.

| Question | Chosen | Otherwise |
|---|---|---|
| Cipher | ChaCha20-Poly1305: 0.74 µs per operation in a profile | AES-GCM needs a new key after a limit that a connection can reach, and has about 500 bytes of state per connection to fetch |
| Port | That of the heartbeats, with `SO_REUSEPORT` and a five-instruction socket selector | Another port needs a firewall rule. One socket would let requests displace heartbeats |
| Client sockets | One per client | One per connection doubles the descriptors |
| Blocked UDP | A probe before the first request | Each attempt would delay a request by 200 ms |
| A small `rmem_max` | No datagrams | The default of older kernels holds about 500 requests, or 20 ms of load |

## Wrong guesses

- **A fixed timeout of 200 ms, as TCP has, is enough.** Under congestion a confirmed answer takes over 400 ms. Every request fell back and probed again, at six more packets.
- **Datagrams need no limit but the client's window.** Immediate retries bypass the window, so TCP was their only congestion control.
- **A probe for each connection is cheap.** In `congestion.toml`, a connection carries about a dozen requests in the whole run.
- **One descriptor per client does not matter.** `production.toml` then exceeded a limit of 20,000, because each client also had a timer that the benchmark's check did not count.

## Congestion, loss and overload

Successes in percent, with `--tls`. Each pair is **one run** of each path, at the same time or in turn, on three cores each that compilers shared. Most builds were at optimization level 1.

| Workload | Build | TCP | Datagrams |
|---|---|--:|--:|
| `congestion-backoff.toml` | Fixed timeout, a probe per connection | 31.8 | **27.0** |
| | Three times the client's mean latency, one probe per client | 31.9 (2,500/s) | 44.6 (4,200/s) |
| `congestion-immediate.toml` | That one | 95.2 | **74.0** |
| | Immediate retries use TCP | 96.2 | 96.2 |
| `congestion.toml` | Fixed timeout; adaptive | 98.7; 97.8 | 99.1; 98.8 |
| `congestion-application.toml` | Final | 25.9 | 36.1 |
| `congestion-partition.toml` | Final | 25.1 | 31.9 |
| `packet-loss.toml`, three nodes at 1,500; 18 and 300 clients | Adaptive | 99.997; 99.91 | 99.998; 99.96 |
| `overload-disk.toml`, three nodes | Final | 49.3 | 48.1 |

Some figures were worse. With datagrams, the longest outage of a shard's probes in `congestion.toml` was 2.3 and 3.4 s against 1.4 and 2.5 s, and its throughput oscillated.
With application retries, more operations timed out: 1,316 against 1,198, and 2,281 against 1,533 with the partition. All of these runs precede the window that counts wasted requests.
`soak.toml` with 14 random faults had no violation.

## Processor time

A survivor of three nodes with 1,800 clients, at 6,000 operations/s per core. One profile of each path, in µs per operation, with the traffic between nodes:

| Part | TCP | Datagrams |
|---|--:|--:|
| Sending | 4.1 | 3.7 |
| The receiver's work, which loopback charges to the sender | 6.6 | 3.7 |
| Receiving and epoll | 3.5 | 2.6 |
| TLS and encryption | 3.8 | 2.0 |
| Event loop and framing | 2.7 | 2.8 |
| Sum | 20.7 | 14.8 |
| Corrected: the node's own receive work, from the generator's cores, in place of the second row | 18.9 | 13.7 |

On cores that compilers shared, with 3M records per node and a zone down, three alternating runs at 14,000 took 37.2, 35.9 and 34.0 µs with TCP, and 32.4, 30.7 and 34.5 with datagrams.
One of the latter failed 8% of its operations. At 20,000, the survivors served 48,000, 30,400 and 42,200 per second with TCP, and 59,900, 34,500 and 42,000 with datagrams. The generator lagged by over
700 ms in the last two pairs. Halving the wait for a shared datagram was not measured by itself.

## Nine nodes, and the decision

An otherwise idle machine with 32 AMD EPYC cores, commit `416ca624`, and three alternating runs of each path on the same disks. The workload was `production-ramp.toml --tls` **reduced**
to 1M objects per node, 320 MiB and steps of 6 s, with a zone down from 1 s on. A cell has the write p99 in ms of the step's last 5 s, or the lowest success among the operation types if that is
under 99.9%. The host delayed the third TCP run. No run had a violation.

| Operations/s per core | TCP | Datagrams |
|---|---|---|
| 8,000 | 28; 24; 54 | 16; 24; 28 |
| 9,600 | 60; 63; 80 | 23; 74; 39 |
| 11,600 | 216; 228; 181 | 42; 99.8%; 137 |
| 14,000 | 99.7%; 549; 93% | 109; **60%**; 118 |
| 16,800 | 88%; 87%; 74% | 155; **53%**; 108 |
| 24,000 | 68%; 59%; 52% | **51%; 42%; 44%** |
| Most successes/s per core in a step | 17,000; 15,200; 13,500 | 17,000; 14,200; 16,900 |
| Timeouts in the run | 0; 21; 21 | **191; 207; 146** |
| Packets per operation at 9,600 | 3.2 | 2.2 |

The median of the highest rate under 50 ms rose by one step, which is 20%, and that of saturation by 11%. But the second run gained nothing and failed from 14,000 on, and every run was worse at 24,000.
So the path is not shown to be no worse under overload. `overload-backoff.toml` with 300 clients could not decide that, because its generator saturated first.

At 24,000, datagrams took 1.8 packets per operation and TCP 1.3 to 1.5.

## Why they were worse under overload

**TCP's backlog forms in the sockets, where it merges requests and slows retries at no cost.** A round reads an eighth of the readable connections, so under overload a socket waits for 50 to 60 ms, and one receive takes
two or three requests. The datagram path read up to 1,024 datagrams per round, so that its socket would not overflow. Each request then cost a receive of its own, and a rejection returned sooner, and so did its retry.

To test that without the old code, a temporary build let **TCP** read 1,024 sockets per round, in alternating turns of 3 s within one run. Six nodes on an Intel Xeon (model 207) had 1,800 TLS clients and a zone down.
Each cell has two runs, at 20,000 and 20,500 operations/s per core. The host took about a tenth of the cores during the first. Rates and waits are those of one survivor.

| Reads per round | An eighth of the backlog | Up to 1,024 |
|---|---|---|
| A readable socket waits, ms | 52; 61 | 0.4; 0.1 |
| Receives per second | 15,800; 16,000 | 32,000; 32,000 |
| Responses per second, with rejections | 36,700; 40,500 | 57,300; 52,500 |
| A response waits for its write, ms | 26; 31 | 54; 42 |
| Failed operations | 33%; 27% | **44%; 34%** |
| Timeouts | 195; 15 | **589; 55** |

TCP thus shows all three symptoms of the datagrams once it reads like them: more packets, more failures and more timeouts. The earlier guess, that clients see no queue and retry more, is part of the cause.

A second mechanism follows from the code, and was not measured. A client that hears nothing for 200 ms falls back: both sides repeat their frames over TCP, and it probes again. An overloaded node takes about that long,
so it pays for both paths. That would explain the run that collapsed at 14,000 and did not recover.

## Decision

**They stay removed.** [A smaller record layer](tls-records.md) has since taken the encryption's share of their gain. What remains is about half of the kernel's 25% of a survivor's core, by the prototype's ratio.
The overload's cause is in the design: one shared socket cannot leave a backlog unread, or merge it by connection. A repair needs a queue per connection in the node, and a fallback that an overload cannot trigger.
That adds two control loops to 1,700 lines of a second protocol, which the simulator does not run. A network with a packet limit, where they gained 30 to 40%, is the case that could justify it.
