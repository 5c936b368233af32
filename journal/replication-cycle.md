# The replication cycle

## Problem

A saturated node worked in [cycles](batching.md) of 12 ms, with one log write and one frame per peer. A shard proposed just after a sync, so its entry waited a whole cycle for the leader's own next sync.
A follower held its acknowledgements and confirmations until its next frame. A request thus waited for up to two cycles, which is half of the target's p99 before any queue.

The parts of a cycle do not cost the same. These are shares of a survivor's core in `production.toml`, at about 90 cycles per second:

| Part | Paid per | Share |
|---|---|--:|
| Proposals, Raft messages, rounds, and the rows of the applied index | Shard | About 6.5% |
| The log thread | Sync | 1.1% |
| Frames | Peer | About 1% |

## Options

| Option | Longest wait | Result |
|---|---|---|
| Half the cycle | 12 ms | Not built. It doubles all three parts |
| Propose before the log write, and offset the zones' grids on the wall clock | 1.5 cycles | Not built. It is free, but only nodes at exactly the same level share a grid, and a frame that misses its grid point waits longer than before |
| **Propose once per cycle; sync and respond every third of it** | 1.33 cycles | Chosen |
| The same, but each confirmation leaves at once in a frame of its own | | No better, at a third frame per peer and cycle |

## Measurements

Six one-core nodes on an Intel Xeon, with 1,800 TLS clients, `production.toml`'s data and limits, and a zone down. The host's noise exceeds the differences between runs, so a temporary build **switched settings every 3 s within one run**.
Each figure is the median of eight seconds, from four turns. The cycle is the one at level 1. Latencies are p50; p99 in ms, and the other columns are the survivors' means.

| Operations/s per core | Cycle, ms | Log writes per cycle | Create | Lookup | Core busy | Syncs/s |
|--:|--:|---|---|---|--:|--:|
| 13,500 | 12 | 1, as before | 14.8; 30 | 13.2; 30 | 87.9% | 261 |
| | **16** | **3** | 12.1; 24 | 11.0; 23 | 86.9% | 435 |
| | 12 | 3 | 11.6; 22 | 10.6; 21 | 87.2% | 480 |
| | 20 | 4, and confirmations at once | 14.4; 30 | 12.4; 29 | 87.2% | 391 |
| 16,500 | 12 | 1, as before | 41; 83 | 40; 89 | 96.3% | 127 |
| | **16** | **3** | 32; 73 | 31; 79 | 94.7% | 209 |
| | 24 | 4 | 34; 75 | 33; 81 | 94.2% | 186 |
| | 18 | 2 | 36; 76 | 34; 81 | 95.4% | 154 |

Each rate is one run. Single seconds spread widely: at 16,500, the p99 of creates ranged from 70 to 97 ms before and from 60 to 87 ms after.

A tick advances every active shard, and used to start a cycle of its own, 20 times per second. It now takes the start of the nearest cycle, so it runs up to 8 ms early or late. That change is not in the table, and was not measured alone.

## Cost

- A loaded node syncs about 1.7 times as often, and writes about 1 MiB/s more. The bound of 1.5 ms between log writes is unchanged.
- A peer gets two frames per cycle where entries and acknowledgements used to share one. A congested path still has its own interval.

## Safety

Only the times change. An acknowledgement still enters the worker's queue of messages after its sync, and a confirmation after the follower has compared its term. Frames within a cycle take the same path as the others, with
the check of the fences and the sender's log position. A round still starts only at the start of a cycle, after the requests that it covers.

`answer_within_one_cycle_and_one_log_interval_at_full_load` checks the wait and the number of entries. The simulator reaches a long cycle only while a processor is slowed, so a temporary build
gave every node a load of 80 to 100% that changed each second. None of 600 seeds failed.
