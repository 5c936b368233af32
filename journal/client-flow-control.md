# Flow control in the client

## Problem

540 clients behind one queue of 12,000 packets/s took throughput to zero at 2,430 operations/s, and it stayed there after the load
had dropped. The queue reached 108,000 packets, with 4,700 dials and up to 8,400 TCP retransmissions per second. Every signal was
per connection, where there is one request every few seconds, and each delay caused a ping, a copy and a new connection.

Two facts shaped the design. That network holds about 270 requests at a round trip of 100 ms, which is half a request per client.
And beyond 200 ms, TCP repeats every segment, so a request costs seven or more packets instead of three.

Most options were compared in a model of that queue with retransmissions (`crates/client/tests/core/fleet.rs`; capacity 2,666
operations/s), then on nine local nodes and in the simulator's `congestion` example. Each figure is one run. Steps that share a row
were not measured apart.

## The window

| Step | Result |
|---|---|
| A fractional window per operation, cut after two delayed rounds; copies to suspect nodes leave it | Real nodes: nothing succeeds for 7 s at 2,430/s, and no recovery from 29,000/s. Waiting and suspect requests kept the window open |
| The window counts each unanswered copy, and is cut after one round, with an undo | Real nodes: recovers in 7 s at 2,430/s, and 4 s after an overload of 29,000/s. Model: a dip of 7 s after a step to 8,000/s |
| Exponential backoff while nothing is answered | Model: 5 s, and 1 s instead of 6 with 27 clients. At 27,000/s all windows reopened together and collapsed again |
| Reopen only once the window exceeds its use; defer pings when the silence spans zones | 4 s, and no second collapse |
| No ping for fewer than three requests | 1,000 cold clients start without a failure, where they had failed for over 10 s. Simulated zone cut, 900 clients: writable after 0.9 s instead of 9.9 s, together with changes in the nodes |
| Extrapolate a rising delay while the window is open | Model: the dip falls from 3 s near zero to 1 s at 54 to 71% |
| Count a delay over 200 ms more when the fastest answers are delayed too | Real nodes behind a queue of 300 packets, 8,100/s: 0.4% time out instead of 7.8%. Such a queue never reaches the target delay; it drops packets |
| End a round early in a surge | No gain on real nodes; removed |

Wrong guesses:

- That the lowest round trip is the distance. A client that starts during congestion saw none. An unconfirmed distance is now at most
  a sixth of the attempt timeout, and a steady round trip confirms a longer one.
- That the client's own delay may count as congestion. With 999 clients on one saturated core, 0.5% of the operations succeeded,
  because rejections kept the core saturated.
- That silence is a sign of congestion even within one zone. It failed 2% of the operations for 4 s after a simulated cut.
- That "nothing answered since the latest request" is rare. It always holds for a busy client, which then deferred suspicion
  indefinitely. The test is now whether any request sent since the *node's* silence began was answered.

## One congested node

The window ignores a minority of slow answers, so that they do not affect healthy shards. The case is a zone cut with 5% of the
machines at half speed (30 simulated nodes, 1,500 clients, 7,680 operations/s). The nodes changed between these runs too.

| Option | Lowest throughput of a second |
|---|---|
| Reject a share of first copies, in proportion to the node's delay | 35%. Probes, relays and 700 dials/s kept the node saturated. On 600 real nodes, the fading estimate rejected requests for 25 s afterwards |
| Also redial only after 64 calls | 38% |
| Pause every kind of request for up to 3 s | 52%; 92% with 300 clients. A client that uses a node every 6 s learns too late |
| Also ask a follower, which sees the node's queue in its heartbeats | 89%, and every shard writable after 1.8 s |

The figures exclude the second of the cut. Relaying whenever the leader was suspect was a mistake: a relayed reply does not name the
leader, so clients kept relaying after a failover. [Batched relays](congested-nodes.md) have since replaced all these options.

## The budget

A fixed burst of 1,000 tokens is 200 s of load for a client with five operations/s, and never binds. A fixed small one fails a batch
that one stall has rejected. The capacity therefore follows the window. Calls with long timeouts wait for tokens: failing them at
once broke bulk loads.

## Ten times the capacity

Throughput was 65% of the best, and we blamed the first surge. Samples of the queue showed an oscillation instead: 4,290 packets, 0, 1,534, 0, and
later 3,535. A fractional window sees the effect of a change two rounds later, and corrected two thirds of its error in each. With the square root
of that factor, the queue stays between 550 and 720 packets. Windows of 16 or more keep the full factor: 27 clients took 15 s to reach their best rate without it.

A stable queue then looked like a longer route to some clients, and crept upward. A plateau now counts only if the window has halved meanwhile.

We switched off each remaining rule, to find one to delete. None could go. One run each:

| Without | Seconds 2 to 4 of 26,700 offered per second | Timeouts at 8,100/s behind 300 packets |
|---|---|---|
| Nothing | 1,244; 2,844; 2,844 | 0.2% |
| The backoff under silence | 855; 1,885; 3,144 | |
| Extrapolating a rising delay | 131; 480; 1,766 | 1.1% |
| Both | 65; 124; 214 | |
| The extra weight of retransmissions | | 3.0% |

## Immediate retries

`RetryPolicy::Immediate` may not wait, cancel or throttle. At 8,100 operations/s for 15 s, then 810. One run each:

| Design | Queue of 1,000: successes/s; normal after | Of 5,000: normal after | Of 250,000: peak length; normal after |
|---|---|---|---|
| Every request is its own packet | 1,240; 6 s | Not in 15 s | 64,600; not in 15 s |
| Nagle's algorithm under congestion (chosen) | 2,440; 5 s | Not in 15 s, at 70% | 37,600; not in 15 s, at 50 to 70% |
| A connection waits for a response (`e06b5ec`) | | 8 s | 35,300; 13 s |

The last design delays retries by seconds inside the library, so it defeats the purpose of the policy, and it still missed 5 s. Its first trigger,
the queueing delay, hardly ever fired.

Two things block a faster recovery. 4,860 connections with one packet in flight each, their acknowledgements and TCP's retransmissions already make a
queue of seconds. And the *normal* load is nearly self-sustaining at a round trip of 0.5 to 0.75 s: without leases every operation takes two round trips
and so three attempts of four packets. 980 requests/s, probes and scans included, then need 11,800 of the 12,000 packets/s before any traffic between nodes.
In a longer run, the queue fell to 4,000 packets in 11 s and stayed there for the remaining 29 s. Three later runs with a queue of 1,000 took 6 s.

## What remains

[Immediate retries](bugs/immediate-retries-collapse.md) and [starvation](bugs/starved-client-calls.md) were addressed later.

- Calls without a token poll for one in no order, so under sustained rejections one can wait for its whole timeout.
- In the model, 2,000 cold clients on 12,000 packets/s did not start within 14 s.
- Under overload, the window also rejects a benchmark's probes, so a shard can appear unwritable for as long as the overload lasts.

## The driver

Each connection had a task, a queue and a channel to the driver, so a lone request took two more wakeups. The driver now polls its
sockets itself, with one waker per socket. A nested epoll instance would have added a system call per wakeup, and was not built. The
runtime's timer replaced the timerfd, except for the benchmark's emulated round trip.

The gain is not shown. With 999 TLS clients at 18,000 operations/s on seven mostly idle threads, the whole load generator took 91, 79
and 91 µs per operation at `67ed7e8`, against 94, 95 and 88 at `7f1faa3` in alternate runs. A profile of the saturated generator has 42% of its
time in the kernel, and no function of the client above 1.4%.
