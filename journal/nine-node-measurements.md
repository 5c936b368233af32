# Measuring the goals of 0.4.0 on nine nodes

Most goals for bulk jobs, lifecycle rules and speed had been measured only on three nodes of a busy machine, or on cached data. These are all runs on an otherwise idle
virtual machine with 32 AMD EPYC cores and 128 GiB, with touched memory and the disk images on a tmpfs. Each series had a new machine, so figures compare only within one.
*Wait* is the time for which the 32 virtual cores waited for their host. No run of `zonemeta-bench run` had a violation, an error or an unenforced limit.

## First series: `3799061d`

### `zone-loss.toml` at 40,000

With `--sample-keys 16` and seeds 970 to 972. Each build ran its own benchmark, and that of 0.3.0 does not check the compaction debt.

| Build | Lost zone | Windows over 50 ms | Worst p99 in the outage, ms | Writable, s | Busiest disk, MiB/s of 32 | Compaction debt | Wait, s |
|---|---|--:|---|--:|--:|---|--:|
| 0.3.0 | 0 | 0 | 42; 39 | 0.69 | 24 | | 1 |
| `3799061d` | 0 | 6 | 55; 52 | 0.67 | 28 | Grew to 420 MB on one node | 5 |
| 0.3.0 | 1 | 0 | 36; 34 | 0.69 | 23 | | 1 |
| `3799061d` | 1 | 0 | 41; 36 | 0.66 | 29 | 378 MB on one | 2 |
| 0.3.0 | 2 | 0 | 32; 31 | 0.62 | 26 | | 0 |
| `3799061d` | 2 | 0 | 40; 37 | 0.72 | 27 | 408 and 418 MB on two | 333 |

Both builds took 17 µs per operation. The new one is worse in each pair: its p99 is 5 to 13 ms higher, and its busiest survivor writes 1 to 6 MiB/s more. [A later trace](bugs/merges-starved-by-outdated-limit.md) found the cause.
The waits of `3799061d` include the search that followed each of its runs:

| Search | One core | Four cores | Ratio |
|---|--:|--:|--:|
| 1 | 51,331 | 220,454 | 4.3 |
| 2 | 55,385 | 226,111 | 4.1 |
| 3, on the contended host | 44,090 | 220,454 | 5.0 |

In all but one failing trial with four cores, the generator's schedule lag exceeded 80 ms, so the generator may be their limit. One core carried 66,000 at `0e0fa4d`, and four 232,000.

### Bulk jobs

`scripts/measure-bulk` had only set `memory_mib`, so the page cache held all data. It now runs its clusters in the testbed, under the limits of `production.toml`.
[The manual](../docs/operations/backup.md#speed) has the rates. The nine nodes had a wait of 172 s in 805 s. The three ran beside both lifecycle clusters, with 23 s in 852 s.

| Job | Nine nodes: seconds; reads/s per node; client cores | Three nodes: the same | Three nodes: CPU; MiB/s read; written |
|---|---|---|---|
| Filtered scan | 7.8; 1,097; 0.2 | 7.9; 1,436; 0.1 | 53%; 122; 7 |
| Garbage | 42; 235; 1.1 | 34; 347; 0.4 | 86%; 30; 49 |
| Backup | 27; 1,070; 2.6 | 17; 1,494; 1.1 | 83%; 63; 15 |
| Export | | 50; 501; 1.3 | 35%; 25; 9 |
| Restore in place | 76; 302; 3.9 | 93; 1,635; 1.0 | 76%; 27; 57 |
| Restore into an empty cluster | 150; 115; 4.4 | 112; 184; 1.4 | 87%; 13; 93 |

**Wrong guess.** We had named the client's core as the limit of the restore into an empty cluster. With one process per node, each uses half a core, and a node 22 to 29 µs per record.
A node writes 2.4 kB per record, so 50,000 records/s would also take nearly all of its disk's bandwidth.

The lifecycle run stopped at a time limit, with about three quarters of its 40M records expired. The rate was the configured limit of 5,000/s per node throughout.

## Second series: `e525c543` against `f71aeb85`

`e525c543` adds [huge pages and link-time optimization](survivor-cpu.md). All runs used `--tls --sample-keys 256` at 9,200, in this order, and continued on one set of disk images, which grew from 38 to 56 GB.
The waits were under 9 s, and the generator's schedule lag had a p99 under 1.3 ms. Each p99 is that of writes, in ms. The last column is the busiest survivor's mean during the outage.

| Build | Workload | Lost zone | Missed windows of 140 | Unsuccessful operations | Writable, s | Worst p99: before; outage; return | Outage's median | CPU; reads/s; MiB/s read |
|---|---|---|--:|--:|--:|---|--:|---|
| `f71aeb85` | `production` | 0 | 73 | 0 | 0.68 | 22; 169; 258 | 118 | 96%; 9,900; 50 |
| `e525c543` | | 0 | 39 | 0 | 0.71 | 16; 91; 107 | 48 | 92%; 10,600; 52 |
| `f71aeb85` | | 1 | 33 | 105 | 0.77 | 19; 66; 253 | 47 | 93%; 9,400; 42 |
| `e525c543` | | 1 | 30 | 0 | 0.75 | 18; 60; 143 | 45 | 91%; 9,700; 44 |
| | `production-rebuild` | | 55 | 0 | 0.60 | 16; none; 155 | | 96%; 8,300; 50 in the rebuild's first 30 s |
| | `production-collector` | 2 | 55 | 0 | 0.65 | 24; 96; 79 | 59 | 94%; 11,400; 53 |
| | `production-lifecycle` | 0 | 36 | 0 | 0.63 | 20; 75; 156 | 46 | 93%; 11,300; 54 |
| | `production-backup` | 1 | 78 | 0 | 0.68 | 31; 92; 171 | 70 | 94%; 11,800; 57 |

The return was better in both pairs, and CPU per operation fell by 2 to 4%. Two pairs do not establish more. In every miss the disks used at most about half of their limits, so the processor is what blocks.

Three runs of `hot-range-zone-down.toml --nodes 6` had 56,665, 171,564 and 24,894 unsuccessful operations of 6.4M, and their worst windows 93.1, 89.4 and 96.9% success.

## Third series: `d60a295d`

`production.toml` by the method of the second series, on new images. [Superseded figures](superseded-figures.md#the-production-workload-before-release-040) has the latencies. The host was contended for much of the series:
the preload took 521 s, against 242 s in the second. After each run at 9,200 came one at a lower rate, which fell by 1,000 after a miss. Runs are in their order.

| Lost zone | Operations/s per core | Steal time, s | Unsuccessful operations | Outage's median write p99, ms | Busiest survivor: CPU; reads/s; MiB/s read | CPU per operation, µs | Merges | Target |
|---|--:|--:|--:|--:|---|--:|---|---|
| 0 | 9,200 | 1,525 | 1,550,116 | Failed | 79%; 8,200; 38 | 82.7 | Runs grew from 19 to 26 | Missed |
| 0 | 7,500 | 907 | 94 | 83 | 90%; 8,600; 44 | 95.4 | | Missed |
| 1 | 9,200 | 21 | 0 | 26 | 88%; 9,200; 42 | 79.9 | | **Met** |
| 1 | 6,500 | 1 | 0 | 17 | 84%; 6,900; 31 | 109.1 | | **Met** |
| 2 | 9,200 | 8 | 1 | 40 | 92%; 9,300; 44 | 81.3 | From 20 to 24 | Missed |
| 2 | 6,500 | 670 | 109,121 | 23 | 87%; 6,700; 30 | 108.5 | From 20 to 25 | Missed |

Three of the four misses had much steal time, unlike that of zone 2 at 9,200. No rate can be called safe from these runs. `d60a295d` still let merges yield to snapshots, which `44a20555` removed, so the released code may differ at the return.

## Not measured

- 20,000 operations/s, the run of 12 minutes, and runs that alternate with 0.3.0 on `production.toml`. [Earlier commits](latency-tail.md#release-040-against-030) have such pairs.
- The share of capacity that the change feed costs.
