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
That is a guess, and our first test of it was inconclusive. With the history on a tmpfs, three runs missed the target by far:
40,000 for zone 0, and 34,000 for zones 1 and 2, with 60%, 82% and 79% success in the worst window. But the virtual CPUs
waited 485 to 795 s per run for the host, against under 10 s in all runs above. These runs had no violation either.

## Lower rates, with the history on a tmpfs

The second test alternated `815efa3` and `7a20424` on the full `zone-loss.toml`, with seed 8300 plus the zone. The rows are in
the order of execution. No run had a violation, an error or an unenforced setting, and success in every window that the target
applies to rounds to 100.00%. "Wait" is the time that the 32 virtual CPUs waited for the host, summed over the runs at both
rates, which together took 156 to 164 s. The fault is at 20 s.

| Commit | Zone | Rate per node | Target | Writable | Window: write; lookup | Start of the worst write window | Failed operations | Wait |
|---|---|---|---|---|---|---|---|---|
| `815efa3` | 0 | 9,200 | Missed | 0.62 s | 106.5; 46.1 | 15 s | 0 | 476.7 s |
| | | 30,000 | Missed | 0.62 s | 85.0; 36.4 | 24 s | 25 | |
| `7a20424` | 0 | 9,200 | Missed | 0.53 s | 60.7; 26.6 | 1 s | 0 | 357.1 s |
| | | 30,000 | Missed | 0.65 s | 53.5; 27.3 | 1 s | 0 | |
| `815efa3` | 1 | 9,200 | Met | 0.53 s | 45.1; 20.4 | 30 s | 0 | 161.5 s |
| | | 30,000 | Met | 0.60 s | 33.5; 17.5 | 3 s | 1 | |
| `7a20424` | 1 | 9,200 | Met | 0.54 s | 16.1; 8.3 | 47 s | 0 | 2.9 s |
| | | 30,000 | Met | 0.61 s | 35.3; 16.5 | 42 s | 0 | |
| `815efa3` | 2 | 9,200 | Met | 0.53 s | 14.7; 7.3 | 46 s | 0 | 3.3 s |
| | | 30,000 | Met | 0.64 s | 38.4; 18.3 | 40 s | 0 | |
| `7a20424` | 2 | 9,200 | Met | 0.51 s | 16.2; 8.3 | 31 s | 0 | 2.4 s |
| | | 30,000 | Met | 0.62 s | 37.1; 17.5 | 43 s | 0 | |

All four misses are in the two pairs with the longest waits, and lookups slowed with the writes, which suggests the host
rather than the disk. Those are also the first runs and the only ones for zone 0, so the test does not separate these causes.
Only zone 2 compares the commits under equal waits, and there they differ by at most 1.5 ms.

No window shows a stall of writes alone. That is consistent with the writeback hypothesis but does not confirm it: the stalls
were seen at 40,000 operations/s per core and on nodes of 4 cores, and no run at 30,000 had its history on disk.

## The stalls

We then traced each node's sync latency, write pressure, budget and rejections per second, on an idle machine with cores of
family 25. The stalls of writes alone had three causes.

| Cause | Evidence | Fix | Its own gain |
|---|---|---|---|
| Writeback of the history | In four runs at 40,000, a sync of 115 to 190 ms at 40 s and again at 45 s, on all six survivors at once in the three that showed all nodes. During one, the kernel's dirty pages fell from 982 to 588 MiB, and the loop devices waited for flushes behind them. With one key in 256 recorded, no sync took over 41 ms | The generator streams its history to the disk | At 38,000, the worst window was 141 ms with the full history and 47 ms without it. The first of those runs also had cold memory |
| Write pressure with an idle disk | On uncapped disks with syncs of 1 to 3 ms, the budget stayed at 12 MiB/s beside a log of 30. Admission rejected writes until it had grown. A rejection and its retry take 200 ms, which looked like a slow sync | [Faster growth, and more tolerance of flush debt](io-scheduler.md) | Three nodes of 4 cores at 260,000: 1,129,000 rejections for write pressure before, none after |
| The flush after the preload | Syncs of 32 to 59 ms at each period of the throttle, for the first 400 ms. A flush may run at the log's average rate, which was still the preload's 26 MiB/s | That average drops to 1.25 times the current rate while syncs are fast | Three nodes on a busy machine: write p99 of the first 5 s was 51 and 58 ms before, and 43 and 47 ms after. A factor of 2 left the stalls, at 45 to 65 ms. **On the idle machine it gained nothing**; see [the final runs](#final-runs) |

**Wrong guesses.** On seeing `dirty_expire_centisecs` at 10 minutes we dismissed the history. The stalls came at the same
seconds of every run, so we suspected the limit on retained entries, the end of the first merges, and the allocator returning
memory to the host. A sampler of `/proc/meminfo` and of blocked kernel threads settled it in one run.

**Not fixed.** Until its first checkpoints have released segments, a log extends its files and writes each range twice
([log](log.md)). The scheduler does not count those bytes.

## Cold memory

The first run on a fresh virtual machine touches pages that its host has not mapped yet ([CPU](request-cpu.md#second-look)).
These two runs of one build at 40,000 still had the history's stalls, which are excluded here.

| Memory | Write p99 of most seconds after the fault | Requests rejected for queue delay | Wait |
|---|---|---|---|
| Cold | 50 to 140 ms | 295,000 | 7.3 s |
| Touched once before the run | 26 to 52 ms | 44,000, which includes the failover's | 1.3 s |

## Final runs

Commit `429f306` on an idle machine of family 25, in the order of execution. No run had a violation. Memory was touched after the
first run. "Failed" includes the failover. The script was to drop to 36,000 after three misses at 40,000, and did.

| Rate per node | Zone | Seed | Target | Writable | Window: write; lookup | Failed | Wait |
|---|---|---|---|---|---|---|---|
| 40,000, cold memory | 0 | 9100 | Missed | 0.79 s | 91.9% succeeded | 27,495 | 6 s |
| 40,000 | 0 | 9101 | Missed | 0.65 s | 54.0; 17.5 | 31 | 0.9 s |
| | 1 | 9102 | Missed | 0.67 s | 55.8; 18.0 | 285 | 1.1 s |
| | 2 | 9103 | Missed | 0.66 s | 92.7; 45.3 | 163 | 0.6 s |
| 36,000 | 0 | 9104 | Met | 0.64 s | 48.6; 16.9 | 0 | 1.2 s |
| | 1 | 9105 | Met | 0.59 s | 48.6; 17.4 | 1 | 0.9 s |
| | 2 | 9106 | Met | 0.65 s | 43.3; 17.2 | 0 | 6.3 s |
| | 0 | 9107 | Met | 0.66 s | 49.7; 15.9 | 1 | 1.5 s |
| | 1 | 9108 | Met | 0.67 s | 45.1; 17.5 | 56 | 1.5 s |
| | 2 | 9109 | Met | 0.64 s | 46.6; 16.2 | 0 | 1.3 s |
| | 0 | 9110 | Met | 0.67 s | 46.6; 16.8 | 34 | 1.2 s |
| | 1 | 9111 | Met | 0.63 s | 46.1; 18.2 | 13 | 2.4 s |
| | 2 | 9112 | Met | 0.63 s | 47.4; 17.0 | 1 | 1.0 s |

A second machine of the same kind, with touched memory, ran the rest. Each waited for the host for under 2 s, except as noted.

| Workload | Rate per node | Target | Window: write; lookup | Notes |
|---|---|---|---|---|
| Peak, three seeds | 9,200 | Met | 10.5; 5.0 and 10.6; 5.2 and 11.7; 5.8 | Whole runs: 10.1; 4.8 and 10.0; 4.7 and 10.8; 5.2. The third waited 8 s. 86 µs of CPU per operation, up from 73 |
| Zone loss without caps | 42,000; 46,000 | Met; missed | 33.3; 18.3 and 132; 69 | Zones 0 and 1. Write p99 of the first second: 23 and 24 ms |
| Zone loss with TLS | 35,000 | Met | 40.2; 19.6 | The first second: 23 ms |
| Peak, 3 nodes of 1 core | 88,000; 96,000 | Met | 23.6; 14.1 and 22.5; 14.0 | 9.7 and 9.1 µs of CPU per operation |
| Peak, 3 nodes of 4 cores | 230,000; 256,000 | Met; missed | 42.2; 20.4 and 69; 33 | 13.7 and 12.6 µs |

The stalls at 40 and 45 s are gone. What remains:

- **The first second.** Its write p99 was 63 to 70 ms in every capped plaintext run whose seconds we printed, and 23 ms without caps,
  so it is the throttle. The two good runs after the fix of the flush's rate were luck, or the other machine's timing. The next suspect
  is the log's uncounted second write of new segments. It alone fails seeds 9101 and 9102. We did not delay the schedule to avoid it.
- **Four cores.** An operation costs 38% more CPU than on one core, and the target is missed while the node uses 3.2 cores.
  Requests cross threads twice, and are freed by another thread than their allocator. The parts were not measured separately.

## Third round

With [flushes paced by the log's rate](io-scheduler.md#pacing-by-demand), on idle machines of family 25 with touched memory. These are all the
runs of the whole `zone-loss.toml` there. None had a violation.

| Commit | Rate per node | Zone | Target | Writable | Write p99 before the loss | Window: write; lookup |
|---|---|---|---|---|---|---|
| `7145b28` | 40,000 | 1 | Met | 0.74 s | 19 | 28; 19 |
| | 46,000 | 2 | Met | 0.70 s | 37 | 37; 18 |
| `b942f67` | 54,000 | 0 | Missed | 0.62 s | 50 | 227; 78 |
| `f9d7664` | 50,000 | 2 | Missed | 0.65 s | 31 | 52; 23. The machine waited 27 s for its host |
| `a138385` | 45,000 | 0 | Met | 0.66 s | 33 | 33; 20 |
| | | 1 | Met | 0.65 s | 28 | 43; 23 |
| | | 2 | Met | 0.62 s | 31 | 41; 22 |

- In the last three runs 11,020, 3,811 and 1,292 operations failed, those of the failover included. The lowest success of an operation type in any
  window that the target covers was 99.97%, before the loss.
- After the loss, `7145b28` had 28 ms at 46,000, and `a138385` up to 43 ms at 45,000. The machines differed, so a regression between them is not ruled out.
- `peak.toml` rests near the load at which batching starts. A delay of 2 to 4 ms batched no request, and gave lookups a p99 of 4.0 and 5.6 ms. With the level
  squared they had 3.5 and 4.1 ms on `b942f67`, and 5.05, 4.35 and 3.4 ms on `a138385`, in the order of falling CPU time per operation.
