# Intervals behind a short network queue

**Problem.** On [600 nodes](time-600-nodes.md) without a fault, a lookup spent 66 ms inside a node, and 26 of them waiting for a frame. Two rules worked against each other.

- Five workers shared 4 cores with a tunnel. Each ran for 18% of the time and waited for 54%, so its load of 72% gave a cycle of 0.4 ms. A machine made 1,100 syncs per second.
- Frames to a peer were spaced by twice its queueing delay, 37 ms on average. That saved frames, but 83% of the requests then outlasted TCP's delayed acknowledgement, and took another packet.

**Decision.** The queueing delay of most links sets a lower bound of up to 8 ms for the cycle and for log writes. At that bound a worker sleeps for 1.5 ms before it waits for input.
Frames are not spaced further up to a delay of 25 ms, and as before from 50 ms on. [flow-control.md](../docs/design/flow-control.md#intervals) has the rules.

## Method

A patch switched all nodes between variants by the wall clock, every 5 or 6 s, two or three times in one run. The first two seconds of each turn are omitted. Figures are those of the median machine, and of the median load process.
Variants of one table share their machines, but a turn is short, and a host's stall can fall into one. Differences in success below two points are noise.

### 60 nodes on 12 machines, at the same load per machine

Commit `6553bdc0`, with 60 load machines. Each cell has the figure without a fault, and then with a zone down and standbys.

| Variant | Lookup inside the node, ms | Packets per request | Idle cores | Clients' lookup p99, ms |
|---|---|---|---|---|
| Unchanged | 18; 55 | 5.06; 4.50 | 0.69; 0.63 | 85; 165 |
| Frames at most 6 ms apart | 18; 37 | 5.07; 4.45 | 0.67; 0.61 | 88; 117 |
| That, and a cycle of 4 ms | 16; 35 | 4.99; 4.46 | 1.00; 0.83 | 99; 151 |
| A cycle of 8 ms alone | 14; 51 | 4.52; 4.39 | 1.23; 0.87 | 65; 254 |
| Both at 8 ms | 16; 35 | 4.63; 4.35 | 1.20; 0.90 | 83; 168 |
| Both at 8 ms, and a sleep of 1.5 ms | 17; 34 | 4.51; 4.35 | 1.20; 1.01 | 54; 141 |

A cycle of 8 ms answered sooner than one of 0.7 ms. Four times as many frames cost no packets in all, because fewer requests needed an acknowledgement.

### 600 nodes

This build also has the [divided cycle](replication-cycle.md). The cells are as above.

| Variant | Lookup inside the node, ms | Packets per request | Idle cores | Success of all operations, % |
|---|---|---|---|---|
| The earlier rules | 48; 275 | 4.36; 4.39 | 0.56; 0.48 | 99.1; 76.1 |
| No spacing up to 25 ms, and a cycle of up to 16 ms with three log writes | 44; 266 | 4.79; 4.52 | 0.65; 0.52 | 98.7; 79.0 |
| With two log writes | 39; 271 | 4.75; 4.43 | 0.75; 0.57 | 99.3; 78.9 |
| With two, and a scheduler slice of 5 ms instead of 1 | 42; 282 | 4.74; 4.46 | 0.74; 0.58 | 98.9; 78.8 |
| With two, and the sleep | 36; 262 | 4.70; 4.41 | 0.85; 0.55 | 99.3; 80.1 |
| A cycle of up to 8 ms with one log write | 35; 264 | 4.78; 4.49 | 0.76; 0.58 | 99.1; 77.4 |

The choice combines the last two rows, as the last row of the first table did. **It lowers latency and frees processor time, but saves no packet on 600 nodes**: without a fault, the node's acknowledgements fell from 0.83 to 0.15 per request between two clusters, and peer packets rose from 0.5 to 1.3.
With a zone down the queues are 40 to 60 ms long, so the spacing is as before. The sleep was the best variant of three runs in the clients' p99 or in success, each time by little. It let a saturated machine carry 4% more packets in both runs on 600 nodes.

## What failed, and wrong guesses

| Attempt or guess | Result |
|---|---|
| Responses wait for each other | They waited 0.00 ms. A connection has one request per second |
| Workers wait long for a core | They wait often, 0.5 to 0.6 ms per wakeup |
| Frames at most 10 ms apart at any delay | Under overload, lookups took 185 instead of 272 ms, at 0.27 more packets per request and the same success. On a small cluster with a packet limit, frames are most of the packets |
| Log writes 16 ms apart, and frames 6 ms | The worst variant: 62% succeeded, against 67 to 72% |
| The level counts the wait for a core more | Not built. On a core of its own, that wait is the log's and the merges', and light loads would pay the latency |
| Let TCP delay its acknowledgement for longer | Not built. By our reading of Linux, no socket option raises the 40 ms |

The simulator runs the intervals, but not the sleep.
