# The latency tail of `production.toml`

## Problem

`production.toml` misses its p99 of 50 ms while part of the core is idle. The first sections have the diagnosis, and [the remedies](#remedies) follow.

## Method

Three one-core nodes with TLS, 1,800 clients, 7.2M records per node and 320 MiB, on disk images in a tmpfs. The machine (AMD EPYC) also ran
compilers, and equal runs differ by a factor of three in p99. A temporary build timed each event loop round, confirmation, read job and log sync.

## Processor time

At 9,200 operations/s per core with a zone down, a survivor is 95% busy, which is 69 µs per operation. One profile of 6 s:

| Part | Share of the core |
|---|--:|
| Worker | 61% |
| Read pool | 22% |
| Merges; flushes | 7%; 1% |
| Log thread | 2% |
| Within those: `sendto`, with the receiver's work; `recvfrom` | 16%; 4% |
| Within those: page faults and `madvise` | 4% |

## Waits

One survivor at 8,000, with a longest cycle of 3 ms, in one run. Each column covers 2 s, and gives p50; p99 in ms.

| Stage | Before the fault | Just after the failover | The next 2 s |
|---|--:|--:|--:|
| A lookup, from its arrival to its answer | 4; 9 | 29; 171 | 15; 51 |
| A confirmation | 3.6; 6.5 | 17.7; 45.6 | 10.3; 29.8 |
| A batch of read jobs, without its wait for a thread | 0.2; 2.6 | 0.3; 17.6 | 0.8; 13.4 |
| A log sync | 0.2; 1.4 | 0.3; 2.9 | 0.2; 2.7 |
| A round | 0.1; 1.5 | 0.0; 8.9 | 0.1; 6.5 |

Most rounds are nearly empty. Those above 12 ms mostly dispatch 300 to 1,400 effects, which takes 7 to 23 ms without a read of any peer. We infer a convoy:
the other survivor idles until its confirmations and commits arrive together, and then has a long round itself.

The zone's return was not the worst moment of that run: each second's p99 stayed at or below 40 ms. In two runs at 9,200 it was, with up to 1,075 failures per second.

## Settings that do not help by themselves

Alternating runs at 8,500 with a zone down. Figures are per run.

| Setting | Median second's p99, ms | Page faults/s | Resident MiB |
|---|---|---|---|
| Default | 38, 66 | 5,200, 5,800 | 180, 182 |
| A longest cycle of 3 ms, not 8 | 89, 61 | 6,300, 5,700 | 181, 179 |
| mimalloc's `purge_delay` of 10 ms, not 0 | 38, 125 | 450, 700 | 205, 208 |

Most page faults come from the buffers of `ReadRing::read_batch` and `TableCursor::read_bytes`, so reusing those should save them without the memory.

## The cached path against 0.3.0

`zone-loss.toml` on three nodes at 40,000, for 9 s with a zone down, in three alternating runs. The later build has the tagged control messages and recovery epochs.

| Build | Worker's user µs per operation | Total µs per operation |
|---|---|---|
| 0.3.0 | 9.35, 9.57, 9.47 | 13.89, 13.81, 13.91 |
| Later | 9.51, 9.56, 9.51 | 13.97, 13.95, 13.85 |

## Remedies

These runs used three nodes with TLS, 1,800 clients and 15M records per node, on five cores of an Intel Xeon (model 207), with two cores for the generator. The machine had a load
average of 60 to 130, and unpinned programs ran on those cores at times. Equal runs differ by a factor of two in p99, so only large differences count. No run had a violation.

### The convoy

A trace of every round confirmed the inference. At 11,000 with a zone down, a survivor read no socket for 20 to 37 ms while it wrote 400 to 500 responses. It then read 400 requests
together, which one confirmation released as the next burst. Meanwhile its peer idled. It received about 170 frames per second, and the core was only 92% busy.

### Each change

One build had a switch for each. Runs of 45 s at 11,000, with a zone down from 8 to 30 s. Figures are per run, in ms. † had the trace on.

| Changes | Median second's p99 in the outage: write; lookup | Worst second of the return | Seconds over 50 ms in its first 8 |
|---|---|---|---|
| None | 46; 49, and 118; 129 † | 264, 320 † | 5, 5 † |
| Bounded writes | 33; 35, 36; 39, and 52; 58 † | 186, 195, 215 † | 5, 4, 5 † |
| And lookups during their round | 39; 36 | 297 | 6 |
| And shares of the processor | 34; 30 | 136 | 2 |

- **Bounded writes.** A round writes 32 sockets plus an eighth of the backlog. The longest rounds of a second fell from 20 to 37 ms to 5 to 10.
- **Lookups during their round.** A get is evaluated at its arrival, and only its answer waits. That is as safe as a read after the round: the round shows that no later leader had committed anything
  at the arrival, and the applied state only advances. Lookups went from 2 to 3 ms slower than writes to 3 to 4 ms faster in every run, and their p50 from 13.4 to 11.6 ms. Writes gained nothing measurable.
  During a transfer, a get still waits unevaluated, so that it is redirected and not rejected.
- **Shares of the processor.** Snapshot reads had a quarter of the core per thread by their nice value, and a byte budget that ignored the rows they skip. Now they and merges pause by their CPU time.
  A profile of a return shows snapshots at 6 to 8%. This replaces the budget's reaction to a load of 92%.
- **Standbys get a round only if it needs them.** They receive no entries while both voters answer, so the rounds were their only frequent frames. Six nodes on the five cores at 4,000 per node, with 36 clients and no TLS, in two alternating runs:

  | Build | Packets per operation: before; with standbys | µs per operation: likewise |
  |---|---|---|
  | Every round to standbys | 3.01; 3.20, and 3.03; 3.21 | 69; 82, and 70; 81 |
  | Only when needed | 3.02; 3.03, in both | 69; 75, in both |

`zone-loss.toml` for 20 s on three nodes at 40,000 met its target in two runs with the first three changes, and in two alternating ones without. Most seconds of the outage had a p99 of 15 to 21 ms in all four.

### Not kept, or not built

| Option | Result |
|---|---|
| `max_delay` of 8 ms in place of 26 | 30; 26 ms |
| A longest cycle of 4 ms, and 96 reads per round | 28; 25 ms |
| Frames three times per cycle | 29; 25 ms |
| One confirmation per peer, through a counter of the node's term changes | Not built. Receiving all peer frames takes 1.3% of a survivor's core on three nodes, so it could save about that. Rounds already share their frames |
| Merges under `SCHED_IDLE`, or a nice value that follows the debt | Not built. A thread cannot raise its priority again without a privilege |

The first three are single runs within the noise of 34; 30, and batched workloads depend on those intervals.

**Wrong guess.** The first pause began at the end of its slice. A slice also waits for the core and the disk, so merges got 2 to 3% where 8% was intended. That wait now counts toward the pause.

### The whole workload

`production.toml` at 9,200 on three nodes. Each figure is the p99 of a 5 s window, the higher of writes and lookups, in ms. The later builds also have [resumable reads](resumable-reads.md), and the last ones [datagrams](datagrams.md).

| Build | Lost zone | Worst before the fault | Outage: median; worst | Worst around the return | Target |
|---|---|---|---|---|---|
| `741c87de` | 0 | 20 | 26; 36 | 251 | Missed |
| `b6733b45` | 0 | 39 | 23; 44 | 224 | Missed |
| `741c87de` | 1 | 55 | 30; 69 | 199 | Missed |
| `de65e6ca` | 1 | 106 | 17; 19 | 91 | Missed |
| `de65e6ca`, 600 clients | 2 | 9 | Three quarters failed at worst | Likewise | Missed |
| The same again | 2 | 10 | 15; 18 | 31 | Met |
| `de65e6ca`, `production-collector.toml` | 0 | 25 | 34; 45 | 44 | Met |
| `de65e6ca` | 2 | 10 | 16; 20 | 55 | Missed |

The machine's load fell during the last three runs. The collector acknowledged 942,875 entries without a failed call.
In the failed run, the generator fell 21 s behind on one core's worth of time, log syncs were slow, and the nodes were half idle. That points to a stall of the machine, which we did not confirm.

At 14,000, one run of 45 s had a p99 of 23 to 50 ms in all seconds of the outage but one, and 285 ms at the return. One survivor's worst partition rose from 14 to 27 runs, which misses the target.

## Nine nodes against 0.3.0

`production.toml --tls --sample-keys 256` ran with release 0.3.0 (`692f85e9`) and with `9415cd46`, which has no datagrams, alternately and each with its own `zonemeta-bench`.
The virtual machine had 32 AMD EPYC cores of family 25 and 128 GiB, and ran nothing else. The generator had 23 threads and used about 7 cores.
Each build preloaded its disk images on a tmpfs once, and lost zones 0, 1 and 2 in turn on them, so the data grew from run to run.

**All six runs missed the target.** None had a violation, an error or an unenforced limit, and the generator's schedule lag had a p99 of 1.1 ms in each.

| Build | Lost zone | Missed windows of 140 | Lowest success ratio | Unsuccessful operations of 12.4M | Writable, s | CPU per operation, µs | Disk images, GiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 0 | 68 | 98.75% | 5,133 | 0.84 | 86.0 | 49 |
| `9415cd46` | 0 | 70 | 99.94% | 204 | 0.74 | 85.1 | 37 |
| 0.3.0 | 1 | 77 | 97.84% | 8,632 | 0.72 | 86.6 | 51 |
| `9415cd46` | 1 | 64 | 99.93% | 46 | 0.74 | 85.3 | 41 |
| 0.3.0 | 2 | 74 | 97.70% | 20,794 | 1.05 | 87.0 | 53 |
| `9415cd46` | 2 | 36 | 100% | 174 | 0.81 | 84.0 | 41 |

The next table has the p99 of 5 s windows in ms, for writes and then lookups. "Failed" means that over 1% failed, so the window has no p99. The last two columns cover the windows that end after 80 s.

| Build | Lost zone | Before the fault: worst | Median | 22 to 80 s: worst | Median | After the return: worst | Median |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 0 | 39; 42 | 21; 23 | 125; 127 | 93; 90 | Failed | 19; 21 |
| `9415cd46` | 0 | 38; 36 | 29; 27 | 174; 172 | 102; 99 | 487; 455 | 32; 30 |
| 0.3.0 | 1 | 48; 53 | 20; 22 | 164; 160 | 98; 96 | Failed | 26; 27 |
| `9415cd46` | 1 | 17; 15 | 16; 14 | 98; 95 | 78; 75 | 212; 205 | 21; 19 |
| 0.3.0 | 2 | 32; 35 | 26; 28 | Failed | 187; 180 | 516; 481 | 27; 29 |
| `9415cd46` | 2 | 19; 17 | 18; 16 | 150; 143 | 41; 39 | 162; 159 | 19; 17 |

The clear gain is in failures: every window now meets the success ratio, which 0.3.0 missed in each run. Latency was lower with zones 1 and 2, but higher during the outage of zone 0,
and the ranges overlap, so these runs do not establish a gain in the outage's p99. CPU per operation fell by 1 to 3%.

**Wrong guess.** On three nodes, the outage's median window had fallen to 15 to 17 ms, and only the return seemed to remain. That does not hold on nine nodes of this machine. These runs were not profiled.

## The outage on nine nodes

These runs used that virtual machine, 2.5M or 3M objects per node, and outages of 20 to 34 s. **Its host has other tenants, and equal runs differ by more than any change below gains.**

### Where the time goes

A survivor is simply saturated: 14,000 requests/s leave 71 µs each. Its rounds fall from 3,000 per second to between 125 and 2,400, and up to 620 sockets wait to be read, which is 44 ms.
No evaluation took over 13 ms in the sampled seconds, and the creation of standbys at 15 s did not stand out from the rest of the outage. One profile of `cb2f6dbd` over 5 s:

| Part | Share of the core |
|---|--:|
| Worker in user mode | 50% |
| Within it: `memmove`; allocation; filters; index searches. No other function exceeds 1.2% | 6%; 2%; 2%; 2% |
| `sendto` | 28% |
| Within it: the receiver's work, which loopback charges to the sender; within that, waking the client's thread | 20%; 11% |
| `recvfrom`; io_uring; reads of the page cache; page faults | 4.5%; 3.3%; 2.2%; 1.4% |
| Merges; log thread; flushes | 4.3%; 1.6%; 0.8% |

Without the receiver's work an operation costs about 57 µs, but loopback also spares the node the TCP processing of the request. A connection carries eight requests per second, so nothing shares a packet.

The return adds snapshots (4.7%) and more than doubles the received peer frames, for the 10 s until the leaders have moved. The handshakes run on the returning nodes, which have idle time.
A few percent of overload then become hundreds of milliseconds.

### Each change

Each cell is one run at 9,200: the median and the worst window's p99 in the outage, and the worst at the return, in ms. Only cells of one column ran on the same host.

| Build | First series | Second series | Third series: zone 0; zone 1 | Decision |
|---|---|---|---|---|
| `cb2f6dbd` | 89, 140, 253 | | | |
| With fat link-time optimization and one codegen unit | 60, 85, 176 | | | Not kept. The build took 11 minutes instead of 3 |
| Prefetching of connections, a 4-ary index search, and one advance per shard and round (`f9860722`, `b45d36d8`) | | 585, failed, failed | | Kept. They address about 4% of the profile, and have no measurement of their own |
| Those, with huge pages and a `purge_delay` of 1 s | | 97, 249, 872 | | Not kept. It takes 80 MiB more of 512, and [such nodes were killed](bugs/outage-exceeds-memory-limit.md) |
| And thin link-time optimization | | 79, 462, failed | | |
| And a longest cycle of 12 ms, and a `max_delay` of 8 ms | | **27, 36, 40; met** | | |
| No huge pages; a cycle of 12 ms, and no delay on sparse connections (`63b98e7f`) | | | 152, 187, 407; 96, 185, 331 | Kept |
| That with a cycle of 8 ms | | | 411, 626, 1,204; 87, 201, 606 | |
| That with thin link-time optimization | | | 82, 117, 499; 134, 167, 1,269 | Not kept. No gain is visible, and every test binary would pay |
| That with a `purge_delay` of 10 ms, and 3% for snapshots in place of 8% | | | 107, 136, 242; 116, 226, 610 | Not kept. No gain is visible, for 30 MiB more |

**Wrong guess.** We took the one run that met the target for a gain of the intervals. The third series has similar intervals and misses, so a quieter host or the huge pages mattered more.
The cycle of 12 ms stays because the return was better in both pairs. The delays went by calculation: at a gap of 130 ms they merge under 1% of the packets, and add up to 15 ms. Neither gain is established.

### Cost elsewhere

Three nodes on six reserved cores of a busy Intel Xeon (model 207), in alternating runs of `cb2f6dbd` and `5320919e`. Each figure is one run's worst window in ms.

| Workload | Before | After |
|---|---|---|
| `zone-loss.toml` at 40,000 | 51, 44, 48, 52 | 37, 30, failed, 268 |
| `many-clients.toml` at 18,000, with 999 TLS clients | 29, 27, 25 | 25, 32, 61 |
| `production.toml` with 1,800 clients, 2M objects per node and 384 MiB | 46, 34, 54 | 33, 109, 32 |

In the failed run the generator fell 67 s behind, while other programs on the machine stalled too. The fourth pair repeated that zone, and its second run had a schedule lag of 17 ms.
The 268, 61, 109 and 54 all precede the fault. At 40,000, the compaction debt still grew at the end of three runs before and two after, so only the run with 37 met the whole target.

## Release 0.4.0 against 0.3.0

The method is that of [the earlier comparison](#nine-nodes-against-030), with touched memory, and `58dce665` in place of `9415cd46`. Runs are in their order. None had a violation, an error or an unenforced limit.
The last column is the time for which the 32 virtual cores waited for the host, which is known only for each two runs of `58dce665` together.

| Build | Lost zone | Operations/s per core | Missed windows of 140 | Unsuccessful operations | Writable, s | Worst write p99: before; outage; return | Outage's median | CPU per operation, µs | Wait, s |
|---|---|--:|--:|--:|--:|---|--:|--:|--:|
| 0.3.0 | 0 | 9,200 | 112 | 490,466 | 1.16 | 80; failed; failed | Failed | 92.8 | 71 |
| `58dce665` | 0 | 9,200 | 66 | 0 | 0.90 | 22; 148; 297 | 105 | 85.1 | 15 |
| | 0 | 7,500 | 19 | 0 | 0.64 | 15; 112; 113 | 35 | 98.6 | |
| 0.3.0 | 1 | 9,200 | 70 | 36,989 | 1.03 | 29; 272; failed | 164 | 88.2 | 4 |
| `58dce665` | 1 | 9,200 | 59 | 0 | 0.79 | 23; 184; 136 | 75 | 84.2 | 389 |
| | 1 | 6,500 | 69 | 4,357 | 0.63 | 28; 1,147; 741 | 35 | 112.2 | |
| 0.3.0 | 2 | 9,200 | 98 | 652,747 | 0.82 | 227; failed; failed | Failed | 90.2 | 405 |
| `58dce665` | 2 | 9,200 | 97 | 20,749 | 0.85 | 223; 1,319; failed | 72 | 83.7 | 775 |
| | 2 | 5,500 | 10 | 0 | 0.65 | 43; 27; 60 | 21 | 128.7 | |

**Every run missed the target.** In each pair, `58dce665` failed far fewer operations and used 5 to 8% less processor time. 0.3.0 did much worse than in the earlier comparison, so the two
comparisons do not show what has changed since `9415cd46`. The run at 5,500 missed only from about 125 s on, long after the repair.

## Open

- **9,200 needs about 15% less processor time on a survivor**, by our estimate. [Huge pages and link-time optimization](survivor-cpu.md) have since saved about 7%.
- [Later runs](nine-node-measurements.md) met the target at 9,200 once, and measured the rebuild. 20,000 operations/s and the run of 12 minutes are not measured.
