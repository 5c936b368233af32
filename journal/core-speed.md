# Nodes of unequal speed

## Problem

The planner gave every core an equal share. In the simulator's congestion run with 5% of 600 machines at half speed, 87% of the operations
succeeded after a zone's cut, some shard was unwritable for 20 s, and the busiest survivor did 1.35 times the mean work. No rule for
[shedding leaders](slow-networks.md) fixed that, because a slow node is in every quorum of its shards once a zone is down, and a redirect
costs it as many packets as an answer. It needs fewer replicas before the fault.

## Measuring speed

| Signal | Assessment |
|---|---|
| Work per busy time | Not built. Batching makes an operation cost 15 µs at 55,000 requests/s and 11 µs at 80,000 on one core, and 73 µs at the design load. A node that loses load looks slower, and loses more |
| Time spent waiting for a core | Not built. It includes the node's own flushes and merges, so each merge would move replicas |
| Rejections, or queueing delay | Not built. They appear only after the fault |
| **A fixed computation, times the share of time that is not stolen** | Kept. It is independent of the load, and known before any traffic |

The computation sorts 256 new keys, seven times each second, and takes the median. On 14 virtual cores of one busy machine, single samples ranged
from 40,000 to 77,000 runs/s, and the means of 12 samples from 54,000 to 63,000. A core therefore has a full share down to 0.8 of the upper
quartile. Below that the share is the square of the ratio, 0.39 at half speed, because heartbeats and frames do not shrink with the load. We did
not try a linear share.

The signal misses a slow network interface, a slow disk, and other processes on the node's cores. The simulator gives each node its true
speed as samples, so it tests the estimator, the reports and the planner, but not the timing.

## An idle cluster undid its placement

With speeds, no operation failed at 60 nodes, but the busiest survivor still did 1.21 times the mean work, against 1.12 in the planner's model.

**Wrong guess:** that the search stuck around slow nodes, where one shard is a larger step. The placement was already at 1.21 before the traffic
began. The simulated cluster is idle for its first 20 s, and an idle cluster is balanced by shard count.

These are from the model, for 20 idle rounds at 600 nodes and two seeds. Each row includes those above it.

| Rule for an idle cluster | Changes | Work once the load returns, from 1.12 and 1.13 |
|---|---|---|
| The tolerance grows with the inverse of a node's share, also for the work that it holds | 56 and 831 | Not measured |
| The search's target widens too. One node outside its tolerance had started a search that spread from peer to peer | 56 and 58 | 1.20 and 1.15 |
| One more peer is tolerated. Moves that remove peers had ignored the unknown loads | 2 and 1 took effect | 1.12 and 1.13 |

The last rule left an idle cluster with 10.5 peers per node after it doubled, against a limit of 10 in its test. Two more peers are now
tolerated, but only while the mean is at most 9.5.

## Result

At 600 nodes and 3,000 clients, commit `ab157bf` had every shard writable after 0.9 s, and no failure in 3.07M operations from 5 s after the cut.
The busiest survivor did 1.14 times the mean work. A full-speed node cannot be below 1.03, and the planner tolerates 10% more, so the target
of 1.15 has little margin: six seeds of the model gave 1.12 to 1.145.

We had blamed the planner for moves during the outage. That run had 20 leadership transfers in the cut's first three seconds and none in the other
seven, so we added no rule.

A machine that slows down just before the fault (`--sudden-slowdown`) still has its full share. The average needs about a minute to follow.
