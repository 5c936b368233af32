# One set of intervals for processor and network

## Problem

Four loops set the intervals of one client connection: the [load level](batching.md), the [queueing delay](congestion.md), a pause
during a backlog, and the client's own reaction to lookup latency. They lived in the server and in the client's driver, so the
simulator ran none of them. A change of interval cost a request and a response.

They also saved no packet where packets were short. `congestion.toml` sends 540 clients through a network of 12,000 packets/s. Release
0.1.0 spent 12 packets per operation, and at 2,430 operations/s, which allows 4.9, none succeeded.

## Delaying requests and responses

With `r` messages per second and a longest wait `t`:

| Rule | Messages per packet | At 31/s and 20 ms | Decision |
|---|---|---|---|
| An interval after each write, as in 0.1.0 | `rt + exp(−rt)` | 1.16 | Replaced |
| Writes on a grid | `rt / (1 − exp(−rt))` | 1.34 | Not built |
| The first message waits `t` | `1 + rt` | 1.62 | Kept. It is the best for a limit on p99, and the worst for the mean |

One `t` cannot suit 54 clients and 999. Requiring an equal marginal saving on every connection gives `2 × sqrt(gap × max_delay) − gap`,
which needs no threshold for a connection that is too slow to batch.

The node used to need the client's announcement, to exempt sequential callers. It now delays a response only while the connection has
another request in progress. The client's reaction to latency is gone; its window has that job. The pause during a backlog is gone too,
because the [event loop](event-loop.md) bounds the reads of a round.

## Packets on a congested network

Single runs of `congestion.toml`, cut to 28 s, on cores that builds also used. Rates are per second at the high load, from `ss`.

| Version | Succeeded | Node's ACKs to clients | Peer frames; their ACKs |
|---|---|---|---|
| These intervals and one connection per pair of nodes, with the client of 0.1.0 | 20%; the rest timed out | | |
| With the client's window (two runs) | 97.4 and 96.6%; the rest got `retry_later` | 1,300 | 1,440; 260 |
| Delayed ACKs resumed after a slow answer; peer interval up to 72 ms, not 36 | 100%, with a write p99 of 125 ms | 195 | 2,230; 320 |

At 4.5 times that rate, the last version served 2,870 operations/s, and nothing timed out.

**Wrong guess.** We took the 1,300 ACKs for those of peer frames. They answered clients. Once a write takes 40 ms, the delayed ACK's timer
fires, and Linux then acknowledges that connection's *next* request at once as well. So delay added packets, which added delay.
Clearing `TCP_QUICKACK` removes half of them directly. The queue then falls until writes take under 40 ms, which removes most of the rest.
The last row's two changes were not measured apart; in its steady state the peer interval was about 24 ms, below either limit.

## Not done

- A shard that has no further write for 100 ms sends its commit index in a Raft heartbeat, which doubles the frames of a lone write. A
  longer wait would help only nearly idle shards, whose frames a congested path batches anyway.
- The client's ACK of each response, a third of its packets, can only go with a datagram transport.
