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
leader, so clients kept relaying after a failover.

## The budget

A fixed burst of 1,000 tokens is 200 s of load for a client with five operations/s, and never binds. A fixed small one fails a batch
that one stall has rejected. The capacity therefore follows the window. Calls with long timeouts wait for tokens: failing them at
once broke bulk loads.

## What remains

- A step to ten times the capacity leaves about 5 s of almost no throughput on real nodes, against 1 s in the model. Each client has
  sent several requests before its first delayed answer. A minimum window of one might halve that, but would serialize the occasional
  parallel requests of every idle client. It was not built.
- `RetryPolicy::Immediate` bypasses the window and the budget, as the workload format requires. After an overload, a queue of 250,000
  packets had not drained in 16 s. With 1,000 packets, success was back at 99% after 10 s.
- In the model, 2,000 cold clients on 12,000 packets/s did not start within 14 s.
- Under overload, the window also rejects a benchmark's probes, so a shard can appear unwritable for as long as the overload lasts.

## The driver

Each connection had a task, a queue and a channel to the driver, so a lone request took two more wakeups. The driver now polls its
sockets itself, with one waker per socket. A nested epoll instance would have added a system call per wakeup, and was not built. The
runtime's timer replaced the timerfd, except for the benchmark's emulated round trip.

The gain is not shown. With 999 TLS clients at 18,000 operations/s on seven mostly idle threads, the whole load generator took 91, 79
and 91 µs per operation at `67ed7e8`, against 94, 95 and 88 at `7f1faa3` in alternate runs. A profile of the saturated generator has 42% of its
time in the kernel, and no function of the client above 1.4%.
