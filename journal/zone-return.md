# A zone's return

## Problem

The return was the worst moment of every run of `production.toml`: a p99 of 91 to 145 ms, against 55 to 99 ms with the zone down.

## Method

Six one-core nodes with that workload's data and limits and 1,800 TLS clients, at 14,000 operations/s per core, on reserved cores of a virtual machine that also ran compilers.
A zone was down from 4 to 46 s. The host's speed varies within a run, so compare a return with the outage just before it. No run had a violation.

## What the survivors did

| Share of the busiest survivor's core | Zone down | The 12 s after the return |
|---|--:|--:|
| Worker | 84% | 82% |
| Reading snapshots | | 8% |
| Merges, flushes and the log | 7% | 7% |
| Idle | 7% | 2% |

The worker spent about 2% more on peer frames, mostly page faults for the chunks, and saved that by longer batches. Handshakes, merges of the staged tables and cache warming ran on the returned nodes, which were half idle.
The removal of standbys did not show in the profile.

**No leader returned until 2 s after the last snapshot.** The survivors thus carried the outage's load and the snapshots for 14 s, and their load held the snapshots at 8% of a core. Each sent 65 MB, with 1 s of processor time.
That rule dates from [disks of 32 MiB/s](io-scheduler.md#results), where the receiver's disk is the limit. Here the receivers took 11 MB/s of a budget of over 100.

## Each change

One run per row, and two of the first. The p99 is the higher of writes and lookups, in ms.

| Build | Last windows of the outage | Worst window of the return | First; last leader returns, s | Repair ends, s |
|---|---|---|---|---|
| Before | Seconds of 35 to 46, and of 31 to 46 | Seconds of 66 to 99, and of 55 to 87 | 14; 16 | 13 |
| Leaders return by shard; snapshots get 5%, taken from merges. The host stole 81 s | 58 | 82 | 4; 14 | 15 |
| 2.5% | 40 | 53 | 4; over 20 | Over 20 |
| **And shards whose leaders return go first** | 31 | 41 | 4; 9 | 20 |

The second and third rows were meant to have the order too. It used the list of transfer targets, which omits an absent voter while its shard has standbys, and the first test had no standbys.

In the last row, the seconds before the first transfer had a p99 of 28 to 33 ms, like the outage. Three of the five seconds with transfers had 42 to 43 ms. Each client then pays a redirect, and a shard's load leaves its old leader only as its clients
learn of the transfer, which takes about 2 s at these rates.

## Higher rates

These builds also have cheaper operations, and the last three a shorter replication cycle. **None of the runs met the target**, and in each the host stole much time.

| Operations/s per core | Outage, s | Steal time, s | Last windows of the outage | Worst window after the return | Repair ends within, s |
|--:|--:|--:|---|---|--:|
| 17,000 | 42 | 32 | 48 to 54 | 73 | Not within the run's 20 |
| 18,000 | 60 | 180 | 51 | Over 1% failed | 32 |
| 17,000 | 60 | 93 | 45 to 52 | 237 | 48 |
| 17,000 | 60 | 115 | 41 to 49 | 48 in the first 8 s, and then 195 | 32 |

In the last three, the worst windows coincide with a steal time of 2 to 3 s per second on 13 cores, so they do not measure the return. The first had one second of 84 ms without steal time, 6 s after the return.
Its busiest survivor was at 99% then, with redirects and appends to the third voter on top of requests that had not left yet. We did not profile that second.

Stalls of the host also look like stalls of the disk. They lowered the survivors' budgets to between 4 and 10 MiB/s for tens of seconds, and runs rose to 29.

## Options

| Option | Assessment |
|---|---|
| A loaded leader ignores its target's `is_repairing` | It cannot tell a repair from a cold cache, to which [leaders must not return](sustained-load.md). A second flag would change the heartbeat's encoding |
| **The receiver reports the flag only while its own budget limits the repair** | No format changes, and a slow disk behaves as before |
| The same while a replica lacks its rows | Withdrawn after a review by reading. A voter that is short of space counts peers without the flag as intact sources before it erases its rows, and a leader's own record of completeness lasts for its term |
| 2.5% for all snapshots at a high load | It would triple the time of a rebuild. Only a returned voter of a shard with two others in sync yields, and only for 20 s |
| Transfers without the delay of 3 to 9 s | Not built. It shortens the bad period, but one bad second decides a window |
| Election messages that bypass the replication cycle | Not built. By calculation, the writes that a transfer holds for over 50 ms are 0.2% of a window's |
| A tighter tolerance of the planner | Not built. The busiest survivor had 7% more work than the mean, and one shard is 4%. The planner's margin would stop at about 5% |
| Flushes at 4 MiB/s in place of 12 on a saturated core | A flush takes 8% of the core for 0.4 s, and the longest periods without idle time coincided with flushes. Alternating every 4 s within one run, the p99 of a second changed by −3%, with a standard error of 4.5%. Not kept |
| 1% for merges above a load of 95%, with up to 24 runs | Alternating every 6 s at 17,000, the mean p99 was 32.8 ms with it and 32.3 without. The load was rarely that high. Not kept |
| Merges under `SCHED_IDLE` | Alternating every 4 s on overloaded survivors, the p99 of the calmer half of the run was 65 to 84 ms with it and 114 to 162 without. But merges got 1 to 3% of the core in place of 4 to 9%, so it only deferred them. Near saturation, 4% of a core thus doubles the p99 |

`zone-return.toml` on six nodes with 1,800 TLS clients met its target in one run, with a worst window of 10 ms. Its disks of 32 MiB/s limit the repair, and all leaders returned after its end, as before.

## Merges that stayed behind

The worst partition rose from 18 to between 22 and 25 runs even at 9,200 operations/s with a sixth of the core idle, which misses the target.

**Wrong guess.** We suspected the merges' share of the processor. They used 4.7% at both rates. The limit was the scheduler's 12 MiB/s, or three times the log's rate, which assumed a write amplification below 3 and held until 25 runs.
Merges now take the whole budget above 20 runs, so the budget grows until they keep up: to between 13 and 23 MiB/s here. At the end of the outage, the survivors had 19 to 20 runs in place of 19 to 22.
That limit had also kept merges below their guaranteed 8% of a saturated core, so the guarantee is now 5%.

## Rounds to standbys

On 600 nodes a survivor sent a quarter more packets once it had standbys, and a lookup took 71 to 115 ms inside it. A leader sent every round to both standbys while its oldest round was 100 ms old, so by our reading load caused more load.
The threshold now includes twice the delay of the voters' previous answer. A scenario test shows the rule; the gain is not measured. Heartbeats and keepalives to up to 20 more peers account for 11 to 16%, by calculation.
