# Measuring capacity

## Problem

The goal is `zone-loss.toml` at 40,000 operations/s per core. We probed chosen rates on an idle 32-core machine, because a
search takes too long. No run had a violation. "Window" is the worst p99 that the target applies to, in ms.

## Runs

| Commit | Workload | Rate per node | Target | Window: write; lookup | Notes |
|---|---|---|---|---|---|
| `befa8e6` | Zone loss, cut to 42 s | 38,000 | Met in 2 of 3 | About 33, 41 and 322; 17, 18 and 196 | The miss was short of CPU, with the most waiting for the host |
| `befa8e6`, link-time optimized | The same | 38,000 | Met in 2 of 3 | About 34 to 44; 17 to 19 | The miss was one second with a p99 of 205 ms |
| `815efa3` | Zone loss, zone 0 | 40,000 | Missed | 94.2% succeeded | Short of CPU; the virtual CPUs waited 9.4 s for the host |
| | Zone 1 | 40,000 | Missed | 210; 20 | Write p99 of 28 to 50 ms in each second, except 195 and 268 |
| | Zone 2 | 40,000 | Missed | 98.2% succeeded; 20 | 27 to 46 ms, except 184, 284 and two seconds with failures |
| | Peak | 9,200 | Met | 12.2; 5.6 | Whole run: 11.6; 5.2. 73 µs of CPU per operation |
| | Peak, 3 nodes, 15 s | 50,000; 60,000 | Met | 19; 11 and 20; 12 | The core is 73% busy at both |
| | The same, 4 cores | 160,000 | Missed | 231; 13 | Write p99 of 18 to 25 ms, except in three seconds |
| | | 192,000 | Missed | 95.3% succeeded; 16 | 23 to 37 ms, after failures in the first three seconds |

Except in the run for zone 0, only writes stall, so those stalls come from the disk. They recur after five or six seconds,
which is the kernel's writeback period, and the generator writes its history to the disk that holds the nodes' images.
That is a guess, and our one test of it was inconclusive. With the history on a tmpfs, three runs missed the target by far:
40,000 for zone 0, and 34,000 for zones 1 and 2, with 60%, 82% and 79% success in the worst window. But the virtual CPUs
waited 485 to 795 s per run for the host, against under 10 s in all runs above. These runs had no violation either.

No rate has passed the full workload for all three zones, so the capacity is not established.
