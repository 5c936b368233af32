# The I/O scheduler

**Problem.** RocksDB had a fixed limit of 16 MiB/s, snapshots one of 8 MiB/s, and catch-up from the log none. A zone
that returned saturated its disks and delayed clients by 200 ms, and a restart took 9 s.
[docs/design/io-scheduler.md](../docs/design/io-scheduler.md) describes the result.

Each figure is **one run** on a shared 32-core virtual machine: 9 nodes of 1 core, 9,200 operations/s per node, disks
capped at 32 MiB/s and 3,000 IOPS, disk images on a tmpfs. p99 is that of the worst 5 s window. Disk rates are those of
the first repairing node, from `node_seconds` in the report. Live traffic writes about 4 MiB/s of log, so 28 are spare.

## Results

| `zone-return.toml`, after the return | Write p99, ms | Lookup p99, ms | Disk, MiB/s | Peak RSS, MiB |
|---|---|---|---|---|
| Fixed limits, catch-up unpaced | 213 | 141 | 25 | 878 |
| Scheduler, while tests loaded the machine and the generator lagged by up to 1.5 s | 1,458 | 1,450 | 25 | 545 |
| Scheduler | 37 | 17 | 28 | 539 |
| **Scheduler, and no leader returns before the repair ends** | **30** | **12** | **29** | 543 |

Every operation succeeded in all four. With the final design the repair took 17 s.

| `node-rebuild.toml`, 25 s | Write p99, ms | Lookup p99, ms | Disk, MiB/s |
|---|---|---|---|
| No limit on the engine or on snapshots | 53 | 10 | 26 |
| Scheduler, snapshot reads at normal CPU priority | 49.7 | 24 | 19 |
| **Final design** | **44** | **38** | **20** |

So repair starvation reproduces with catch-up, and hardly with a rebuild of this size: 300,000 replicas arrive in 4–7 s,
and most of the disk time is the compaction afterwards. A larger rebuild was not run.

`zone-loss.toml` met its target for zone 0, with a write p99 of 32 ms after the loss. An earlier run had shown 400 ms at
the first flush. The scheduler cannot claim that gain: once log writes were batched, the fixed limiter reached 37 ms
during the outage of `zone-return.toml`, against the scheduler's 31 ms.

## The restart

`hot-shard-restart.toml`: every shard was writable 8.7 s after power returned, and now is after **4.3 s**.

| Step | Before | After |
|---|---|---|
| Read the log and open the engine | 92 MiB, 2.6 s | About 60 MiB, 1.3 s |
| Apply the replay | 2 s | Under 1 s |
| Write the replay to the log again | 60 MiB, 2 s | Nothing |

The last row was a bug: every recovered replica restated its unapplied entries, which were the whole replay. A second
crash would have read both copies. The other two shrank because checkpoints come every 48 MiB instead of 64, segments have
8 MiB instead of 16, and flushes run at nice 10 instead of 19, where a saturated worker left them 1.5% of the core.
These three were not measured separately, nor was the write amplification that smaller checkpoints add. A crash just
before a flush ends is worse: in another run one node read 118 MiB and took 4 s before it could even follow. Write pressure stops
admission at 120 MiB of log, which would take more than 5 s to replay from this disk.

## Pacing RocksDB

| Option | Assessment |
|---|---|
| Its auto-tuned limiter | Rejected on paper: it follows demand, not latency |
| A compaction filter that sleeps | Rejected on paper: it misses flushes |
| `SetBytesPerSecond` through C++ | Rejected on paper: the last 1 MiB of each file is still a burst, a third of what the cap allows in 100 ms |
| Direct I/O | Rejected on paper: new files would not be in the page cache |
| **A file system wrapper, 90 lines of C++** | Asks before each chunk and submits it at once. The policy stays in Rust |

## The controller

`crates/storage/tests/scheduler.rs` runs it against a model of a throttled disk. What failed:

- **Accelerating growth after every decrease.** The disk absorbs about 50 ms of excess before any sync is slow, so the
  budget was well over the limit by then, and syncs stalled for 57 ms. Steps of 0.5% keep them under 40 ms.
- **Treating an interval without a completed sync as calm.** The budget grew during stalls, to 250 MiB/s on a disk of 16.
- **Steps of 0.5% during repair too.** With images on the machine's own disk, other programs caused stalls of 40–60 ms every
  few seconds on all nodes at once. Catch-up stayed at 10 MiB/s, a third of the spare bandwidth. Steps of 3% stall the
  receiver for up to 60 ms, which no commit waits for. Later runs moved to a tmpfs; on that busy disk the stalls
  themselves broke the 50 ms target.
- **A baseline that one sample can raise.** The 90 MiB write at a restart took 3 s, and catch-up then ran at 2–7 MiB/s. Both the
  baseline's step and the decrease are now bounded.

A stall is not proof that background I/O caused it, so three decreases without relief trigger a pause. In the model,
flushes keep over half of the spare bandwidth with 20 or 300 ms added to every sync.

## Pacing repair

raft-rs cannot hold back entries for one follower, and queueing appends at the receiver leaks: every heartbeat response
frees a slot of the window. Instead a lagging follower gets a window of two appends, the sender delays those, the receiver
delays its acknowledgements, and heartbeats are dropped while either is queued. That is only network delay, so it cannot
affect safety. Snapshots use the same two queues.

At first each snapshot ended with its own flush. On 3 nodes the rebuilt node then compacted for over 15 s, and 140 writes
were rejected in one second. Snapshots that end together now share a flush.

## Memory

`node-rebuild.toml` on 3 nodes with `memory_mib = 256`: no node was killed, and peak RSS was 209 MiB. It missed the latency
target, though: compactions read 20–30 MiB/s from the disk, and 4.4% of one operation type failed in the worst window.
The scheduler does not see read latency. With compaction reads of 256 KiB instead of 2 MiB, nothing failed, and p99 was
59 ms for writes and 87 ms for lookups, at the start of the snapshots.

## Probing during long merges

At 38,000 operations/s per core on a disk of 32 MiB/s, merges keep the budget busy without a break. It then crossed the
disk's limit every four seconds. On an idle machine, the write p99 of single seconds went from 27 ms to 35-48 ms at each
crossing, and once to 205 ms. While nothing is behind, the budget now nearly stops growing at 0.9 of the throughput at
the latest stall. In the disk model, two minutes of merging have 2 seconds with a stall instead of 27, at 23.0 instead of
24.0 MiB/s.

Checkpoints three times as large would have moved the first merge beyond the end of `zone-loss.toml`. We rejected that:
it hides the cost without removing it, and a restart would replay three times as much.

## Second round

**The write latency regression was not the scheduler's stalls.** In a `zone-loss.toml` run with a window p99 of 57 ms, the traced node had no sync above 18 ms. The workers saturated their cores, and RocksDB's flushes competed with them. With adaptive batching and the new engine, the worst window is 18 to 23 ms. We did not bisect the earlier commits. One later run had 101 ms from a single stall of 130 ms, about 30 s after the build had ended, when the kernel writes back its output. It did not recur with `sync` before each run; the earlier 126 ms may have had the same cause.

**Cache misses.** A read pool thread times each job, and reports one above 1 ms only if `getrusage` shows that it has read from a device. Otherwise a saturated core would lower the budget. In the model, compaction settles between 5 and 9 MiB/s under a read limit of 8; this has no cluster figure.

**The rebuild's idle disk.** After a flush for snapshots, the next one waited twice as long, to spare RocksDB's level 0. Removing the wait raised the share of spare bandwidth from 49% (one run) to 58–64% (three).

**Memory.** `zone-return.toml` with `memory_mib = 256` on 9 nodes: the kernel killed all six survivors when the zone returned. 240 of their 254 MiB were huge pages, and the resident set was about 100 MiB above the shares. The node now reserves 64 MiB, uses no huge pages below 1 GiB, and keeps less log for snapshots in transit. One run on 3 nodes then peaked at 216 MiB and no node was killed. The three changes were not measured separately, and the machine was too loaded for latencies.

## One estimator

**Problem.** Each worker judged the disk from its own syncs, for admission and for leaders, and each of the two budgets learned a baseline.
Two thresholds and one correction existed because the testbed's throttle has a period of 100 ms.

We looked for one number that would serve all users, and found none. Admission asks whether smaller *batches* would shorten a sync, and
the budgets whether less *background I/O* would. Uneven syncs have a base of 1 ms and a baseline of 50.

| Option | Assessment |
|---|---|
| Pause background I/O while a sync is overdue, so that the next sync measures the base | Rejected on paper: a log that saturates the disk would starve its own flush |
| The highest delivered rate, as in BBR, without latency | Rejected on paper: a throttle's credit inflates every short sample |
| **One estimator per node with both results** | Built in `c481f57` |

The correction for the throttle became a rule without a period: what large batches add to the base is deducted from it. The other constant
equalled admission's target delay, and meant that the base counts toward that target. The baseline keeps the lowest latency that it was
learned from, so a uniform delay is forgotten with the first fast sync. Its test needs 5 stalls again, and not 15.

On three nodes of a busy machine, `overload-disk.toml` had no timeout before or after, and its worst second had 5,860 and 5,490 puts per node.
`slow-fsync.toml` rejected nothing in the seconds that we compared. These are single runs.

## Pacing by demand

The first window of `zone-loss.toml` failed because the preload, on an uncapped disk, left a budget of about 30 MiB/s, and the next flush
used all of it. Replay pressure began halfway through a normal flush, so the budget even kept growing. A disk whose burst credit ends
would do the same to a real node. A flush gains nothing from ending long before the next is due, so it now follows the log's rate until
something is behind. Replay pressure starts at two checkpoint intervals. The two changes were not measured separately.

| First 5 s at 40,000 operations/s per core, on an idle machine | Write p99 | Disk writes of the first seconds |
|---|---|---|
| 0.1.0, three runs | 52, 50 and 56 ms | 29 MiB/s |
| `7145b28`, one run; [more](capacity.md#third-round) | 18 ms | 25 MiB/s |

**Wrong guess.** We had suspected the zeros that extend a new log segment. They are still written.

## Stalls of another cause

On a shared disk with a long sync every few seconds, two senders' budgets stayed at 2 MiB/s for 70 s. Each stall lowered the budget and
was recorded as the disk's limit, and the test of halving only spanned stalls within 1 s. In the model of a disk with 122 MiB/s to spare and
a stall of 90 ms every 2 s:

| Change | Result |
|---|---|
| The test of halving spans stalls up to 10 s apart | 34 MiB/s. The budget regained each decrease, and never more |
| **Also, only repeated stalls record a limit** | Over 67 MiB/s, for stalls 1 to 5 s apart |
| Also, eight decreases end the backoff | Syncs of 181 ms under a throttle with a period of 250 ms. Not kept |

The scrubber's four reads per second had also counted as a merge, which halved the rate of repair for 40% of the time.
