# Congested regions

## Problem

On [600 nodes with a quarter of the machines slow](peak-on-separate-machines.md#600-nodes-on-slower-machines), half of the operations failed during a zone's cut, and a third still did 40 s after its return.
The simulator had only ever run one slow machine in 20. With a quarter, it collapses in the same way, and stays collapsed:

```sh
cargo run --release -p zonemeta-simulator --example congestion -- --nodes 30 --clients 300 --application-retries \
    --before-s 3 --cut-s 8 --after-s 8 --slow-percent 25 --sudden-slowdown
```

Packets per node and kind showed why. A node shares its shards with four neighbours in each other zone, so slow machines that happen to be neighbours form a region. That region needed about 82% of its packets.

1. Followers relay for a congested leader, and become congested too. A node is reported only if its queue is four times as long as most of its peers', so then none is.
2. The window ignores a minority of late answers. When it does close, it rejects the calls for healthy nodes too, and the region's queues still stay above the calls' timeout of 500 ms.
3. A node whose answers arrive 1.5 s late is never silent, so it is never suspect. Clients sent it their full rate, times the application's retries.
4. A peer that is added during congestion, such as a standby's node, takes the queue for its base round trip. The local delay is the lowest over all peers, so it fell to 0 behind a queue of 500 ms, and batching ended.

## Options

Success is the range of the seconds from 4 s after the cut until the return, over seeds 0 and 1. Every row after the second includes the second. The simulation is deterministic, so each ran once.

| Option | Success | Verdict |
|---|---|---|
| None | 26 to 39% (seed 0) | |
| The local delay omits peers that are newer than the queue | 25 to 36% | Kept. It changes nothing in the cut, but 13 s after the return 100% succeed instead of 91% |
| Followers end their support of a congested leader, as of a lossy one | 25 to 40% (seed 0) | Worse: 81% at 13 s after the return |
| Report every node with a local delay over 200 ms, or 100 ms | 26 to 49% | A report covers four calls, which one operation's retries use up |
| A late answer counts as a report, for up to 32 calls | 21 to 49% | Between two such periods, the client sends freely for a whole round trip |
| The same, for a time instead of a count | 21 to 62% | Likewise |
| After a late answer, one request per pause: 4 times the delay, from 200 ms | 45 to 81% | |
| 8 times, from 100 ms | 86 to 98% | |
| **8 times, from 60 ms** | **87 to 99%** | Kept |

Our first guess was that slow machines keep their leaders. In a 60-node run, those with the longest queues had no serving leader at all.

A pause would harm a node that has only stalled: its calls would go through followers, or fail. It therefore requires the answer's `max_delay` to be at its maximum, which only the node's heartbeats cause.
The last two rows have that condition.

## Results

| Simulation | Before | After |
|---|---|---|
| 18 nodes, a quarter suddenly at half speed, seeds 0 to 2: success from 4 s after the cut | 20 to 72% | 95 to 99% |
| The same: every shard writable after | 6.8 s, 9.7 s, and not in 11 s | 3.3 to 3.4 s |
| 60 nodes, a quarter at a third of the speed and known to the planner: success 15 s after the return | 70%, and falling | 99%, with a pause of 4 times from 150 ms |
| 18 nodes, six times the load on all: success in the last three seconds of the surge | 13 to 18% | 25 to 28%, with a pause from 100 ms |

The first two seconds after such a cut still fail half of their operations, because a client learns of the queue only from its own answers.

In the 60-node case, the standbys double a node's peers 15 s into the outage. Heartbeats and probes to 22 peers alone fill a simulated slow machine, but the simulation scales down the packet rate and not those.
Standbys do not avoid slow nodes.
