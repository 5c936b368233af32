# Batching requests, frames and log writes

[The replication cycle](replication-cycle.md) has since separated proposals from syncs and responses.

## First problem: syncs

The baseline sends a frame and syncs the log as soon as anything is ready. At 9,200 operations/s per node that is about 1,000 syncs per second. A sync costs two device operations, so the log alone takes two thirds of a disk capped at 3,000 IOPS, and all of one capped at 2,000.

## Options

| Option | Result |
|---|---|
| A busy worker sends frames on a 1 ms grid and writes the log on a 2 ms grid | Kept |
| The worker thread sleeps between rounds, so that socket reads batch too | Built in `8225d1f`, removed in `e43c947`; see [transport](transport.md) |
| Always wait, or a token bucket | Not built. Both add up to 4 ms to each write of a single sequential client |

"Busy" means 150 Raft messages received in the last 50 ms.

## Result

Three alternating runs of `peak.toml` on an idle machine; [baseline](baseline.md) has every run.

| | `ed0eb65` | `e792409` |
|---|---|---|
| Flushes of the busiest node in 60 s | 58,000–73,000 | 29,000 |
| CPU per operation | 103–106 µs | 96 µs |
| Write p50; p99 | 6.4–7.2; 10.0–12.2 ms | 9.0; 12.4–12.6 ms |
| Lookup p99 | 4.0–4.8 ms | 4.0–4.1 ms |

It halves the syncs, and costs 2 ms per write. That cost is an obstacle to a write p99 under 10 ms. A write waits for the grid at four points, of which applying a commit on the leader needs no batching at all.

## Wrong guesses

- We expected the baseline to be limited by IOPS. It is limited by CPU.
- We expected a large CPU saving. Each of 54 clients sends a node only 170 requests per second, so nearly every request is its own packet and its own wakeup, whatever the worker does with replication. That needs batching in the client.

## Second problem: packets

With those grids a worker still used its whole core at 9,200 operations/s. `perf` put 20% of a node's samples under
`sendto`, 9 points of them in waking the receiver, and 8% in context switches. Between virtual machines a message costs
ten times more, so no constant suits both. And `peak.toml` allows a lookup 5 ms, of which the network takes 2, while
capacity allows a write 50 ms: the delay has to follow the load.

| Option | Result |
|---|---|
| A level from the time for which the busiest worker is runnable, which scales all intervals | Kept (`8681230`) |
| A level from the process's CPU time | Not built. A merge fills any core, and would delay lookups on a lightly loaded node |
| An integral controller | Not built. A fixed map from load to level cannot wind up, and longer intervals already lower the load |
| Hold a request while another is unanswered, as Nagle's algorithm does | Not built. It ties the interval to the 2 ms round trip, which at 1,100 requests/s per connection batches two |
| Leave an interval *after* each write | Kept. A request after a gap leaves at once, so thousands of slow clients lose nothing |
| The node spaces responses if a read held several requests | Replaced. At short intervals many reads hold one. The client now announces its interval, and a sequential client announces none |
| The client also lengthens its interval with lookup latency | Kept. A saturated virtual network is invisible to the node. Its gain on such a network was not measured alone |
| Frames on a grid of their own | Replaced. Frames now leave when the sync ends, with the acknowledgements, and commits apply at once. A write waits twice and not four times |

### Dividing the delay

At 40,000 operations/s and intervals of 10 ms, sends took 13% of the core and receives 3%. Entries, frames and syncs took
about 12% at a cycle of 5 ms, for which a write waits twice. Each cost is inverse to its interval, so a millisecond of
write latency buys 1.3% of the core from responses, 1.2% from the cycle and 0.3% from requests. We halved the request
interval to 5 ms, and kept the others.

### Each change alone

These are single runs on the busy development machine, so differences under 10% are noise. CPU is per operation.

| Change | Load | Before | After |
|---|---|---|---|
| The level and its intervals, still on RocksDB | 9,200 per node | 93 µs in the [fault measurements](fault-measurements.md) | 78 to 83 µs |
| | 20,000 per node, with a zone loss | The baseline's capacity is 13,100 | 36 µs; all served, with a write p99 of 95 ms |
| Response interval from 4 to 12 ms | 36,000 per node | 23.4 and 24.0 µs | 22.5 and 21.9 µs |
| Rounds of 256 cost units, not 1,024, so that frames wait less | 36,000 per node | 22.5 µs; write p50 27 ms | 23.1 µs; 29 ms. Not kept |
| A cycle of at least 1.5 ms, not 2 | | | Not kept: 1,333 device operations/s for the log alone |

## Third problem: latency with processor time to spare

At 40,000 operations/s per core the level was 1 before the fault, with a fifth of the core idle, and `peak.toml` missed both
of its limits. All runs here are single ones on an idle machine with AMD EPYC cores of family 25, unless noted. p99 is in ms.

| Change | Workload | Before | After |
|---|---|---|---|
| The level rises from 70 to 90% of load, not from 55 to 80% | `peak.toml`, 12 s: write; lookup p99 | 10.8; 4.6 | 10.6; 3.6 |
| The same, to 92% | `zone-loss.toml` at 40,000: write p99 of most seconds before the fault | 28 to 36 | 21 to 33. This run had warmer memory and sampled its history |
| Frames every 1 ms at a low level, and cycles in steps of 0.5 ms | `peak.toml` | 10.6; 3.6 | 10.2; 3.8 |
| Log writes every 1.5 ms with one worker | `peak.toml`, write p50, two runs each on a busy machine | 7.3 | 7.1 and 7.2. `retry-storm.toml` took 1,370 of its 2,000 IOPS, and met its targets |
| A quadratic level for the cycle too; no postponement of 1 ms frames | | | Not measured alone. [Capacity](capacity.md) has the total |
| A time constant of 100 ms while saturated, and a floor under the average | Time from idle to level 1, computed | 1.0 s | 0.2 s |

- The cycle had been a continuous function of the load. Workers computed it at different moments, so their grids had nothing
  in common, and three workers made 500 syncs per second with a cycle of 4 ms. Hence the steps.
- We had rejected 1.5 ms for its IOPS. It is the smallest gain here and the only one with a cost at the disk, so nodes with
  several workers, which can sync twice per cycle, keep 2 ms.
- **Wrong guess.** We took the write p99 of 60 to 90 ms in a run's first second for the slow rise of the level. The faster rise
  did not change it; it was [the flush after the preload](capacity.md#the-stalls).
