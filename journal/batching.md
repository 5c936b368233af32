# Batching frames and log writes

## Problem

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
