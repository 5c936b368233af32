# The unbatched path

## Problem

With 999 TLS clients, nearly every request has its own packets. The goal for `many-clients.toml` is 20,000 operations/s per core. After
the zone loss that is 31,600 requests/s on each survivor, or 32 µs each, and 32 per second on each connection. Release 0.1.0 served that rate
with a write p99 of 197 to 246 ms, against a limit of 50 ms. An earlier measurement had put its capacity at 3,000.

Unless noted, figures come from an idle machine with 32 AMD EPYC cores of family 25, with disk images on a tmpfs.

## Roofline

`measure_echo` returns each TLS frame of 999 connections on one core, and does nothing else. Three runs:

| Requests/s | Server CPU per request | p99 |
|---|---|---|
| 45,000 | 21.3 to 21.8 µs, so the core is full | 3 to 19 ms |
| 70,000 | 14.3 µs, because queued requests share packets | 18 to 28 ms |

One request per packet thus allows at most 46,000 requests/s, or **29,000 operations/s per core**, before any work. The work itself takes
about 16 µs per request in `zone-loss.toml`. Both together allow about 17,000, so no event loop reaches the goal unless requests share packets.

A survivor's profile at 18,000, on a shared machine of family 26: sends 33%, receives 6%, polling 4%, the log thread 6%, flushes 5%, and
the worker's user code 39%. Two thirds of a send are the *receiver's* TCP processing and wakeup, which loopback charges to the sender.

## Options

| Option | Result |
|---|---|
| One epoll loop per worker, without a task, lock or timer per connection | Kept. On three nodes of that shared machine, window write p99 was 60 ms at 12,000 before and 76 ms at 16,000 after, together with the [new delay rule](flow-control.md). `peak.toml` is unchanged: p50 of 6.1 ms for writes and 2.4 ms for lookups, one run each |
| io_uring for sockets | Not built. Entering the kernel and finding the descriptor are about 2% of the profile, and it saves nothing inside TCP |
| Datagrams | Not built. They would save the client's ACK and much of the 39% in sends and receives, but not the wakeups' 11 points. This is the largest remaining option |
| Reno in place of BBR | No gain; see below |
| Handshakes on their own thread, at nice 5 | Kept. It bounds their share of a saturated core by construction; not measured alone |

Single runs of 16 s at 20,000, with the zone lost at 7 s. p99 is the range of the last seven seconds, in ms.

| Reads per round | `max_delay` | A mutation's request; response | Other | Write p99 | Lookup p99 | Packets per operation |
|---|---|---|---|---|---|---|
| 128 | 12 | 12; 12 | | 76–116 | 49–76 | 2.17 |
| 32 | 12 | 12; 12 | Reno | 41–56 | 32–46 | 2.24 |
| 32 | 24 | 6; 4 | Reno | 24–44 | 35–52 | 1.91 |
| 32 | 24 | 6; 4 | | 24–33 | 36–40 | 1.92 |
| 32 | 24 | 12; 2 | Reno | 28–41 | 35–44 | 1.88 |
| 32 | 18 | 18; 4 | Reno; cycle of 3 ms | 34–47 | 30–43 | 2.00 |

The host took time from the machine during the first three. Short rounds gain most, because a commit passes through several rounds on two
nodes. We chose 22 ms, with a half and an eighth for mutations. A fixed limit of 32 reads would move an overload's backlog into the sockets,
where nothing measures or rejects it, so a round reads an eighth of the readable sockets if that is more.

## Full runs

62 s, one run per zone. Each figure is the worst window's write p99 in ms. Every operation in those windows succeeded.

| Version | 18,000 | 20,000 |
|---|---|---|
| `2b101ad` | | 84, 51, 79 |
| A later commit, with a longest cycle of 8 ms in place of 5 | 35, 40, 32 | 97, 73, 44 |
| `4859864`, with disk images on a disk | 39, 42, 29 | |

**Wrong guesses.**

- We took the short runs for proof that 20,000 passes. They had half the objects, and ended 9 s after the fault. The full runs are worst
  from 10 s after it, presumably because merges then take part of the core; we did not confirm that.
- We expected the longer cycle to free 4% of the core and close the gap. Its gain is within the spread, so it was not kept.

## Second attempt

With a cheaper engine and [allocator](proxy.md#cache-misses), a full run at 21,000 had a median window of 37 ms and a worst one of 57.
We then compared settings on three nodes with 999 clients at 21,000, for 24 s. Each figure is the worst window's p99 in one run, in ms.

| Change | p99 |
|---|---|
| None: a cycle of 5 ms, `max_delay` of 22 ms, 32 reads per round | 62, 53, 63 |
| 16 reads per round | 69, 59, 59 |
| A cycle of 8 ms | 44, 51, 57 |
| `max_delay` of 30 ms | 53, 61, 48 |
| A packet of only reads waits up to 34 ms, because its response need not wait for a commit | 63, 61, 44 |
| That, a cycle of 7 ms, and 16 ms for a mutation's request | 54, 52, 46 |

The rule for reads was no better than a longer `max_delay`, so it was dropped. The curves of both intervals now continue above 92% load,
to 8 ms and 26 ms at 98%. They are unchanged below it, so lighter loads keep their latency. That combination has had no full run.

A survivor's profile then had sends at 21%, receives 8%, TLS 5%, page faults 5% and Raft 8%. Acknowledgements that a receive sends at
once are 3 of those 8 points. Peeking would avoid them at the cost of a second system call, and was not built.

## Cost elsewhere

`zone-loss.toml` at 36,000, in three alternating runs. p99 is in ms.

| Version | Write p99, first 5 s | Write p99, worst later window | Lookup p99 before the fault |
|---|---|---|---|
| 0.1.0 | 42.5, 49.4, 47.6 | 38, 31, 28 | 12 |
| `4859864` | 51.5, 52.7, 54.8 | 27, 25, 23 | 15 |

The first window, which holds [the flush after the preload](capacity.md#the-stalls), now exceeds 50 ms. Both the delay rule and the I/O
scheduler's budget changed between these versions, and we did not separate them.
