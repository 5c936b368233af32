# Where the time goes on nine nodes

The job is `production.toml --tls`: 1,800 clients, data six times the memory, and a zone that loses power and returns. [600 nodes](time-600-nodes.md) have their own table.

## The limit

A survivor serves 1.5 times the rate per core. [A bare TCP and TLS server](datagrams.md#problem) takes about 15.5 µs per operation with its scans, [the work on cached data](roofline.md) at least 6.8,
and 0.6 device reads at 4 µs another 2.4. That is 24.7 µs, or **27,000 operations/s per core**, by estimate. The disk's 24,000 IOPS allow about as many.
A write needs two round trips of 2 ms and a sync, and a failover the failure timeout of 0.5 s.

## Release 0.4.0

Six runs of `13044570` at 9,200 operations/s per core, in this order, on an otherwise idle machine with 32 cores, with a `dist` build and one set of disk images on a tmpfs.
No operation failed, and each took 81 to 83 µs. The median write took 11 to 13 ms. **No run met the p99 of 50 ms**, and the worst window was always within 10 s of the return.

| Lost zone | Every shard writable | Worst write p99 before the loss | With the zone down | Around its return | Host's steal time |
|--:|--:|--:|--:|--:|--:|
| 0 | 0.78 s | 17 ms | 72 ms | 91 ms | 18 s |
| 1 | 0.62 s | 15 ms | 99 ms | 129 ms | 1 s |
| 2 | 0.71 s | 18 ms | 61 ms | 145 ms | 3 s |
| 0 | 0.79 s | 18 ms | 59 ms | 108 ms | 10 s |
| 1 | 0.71 s | 15 ms | 55 ms | 103 ms | 3 s |
| 2 | 0.76 s | 23 ms | 63 ms | 100 ms | 2 s |

## After the link and election fixes

On nine nodes, [the fixes cost under 1% of CPU per operation](cost-of-link-and-election-fixes.md), and the p99 still missed. The profiles that chose the work of this release had
**six nodes**, with the same data per node and the same 1,800 clients, because other work needed the remaining cores. Each column is one run of `6553bdc0` in the `release` profile with frame pointers,
on an Intel Xeon (model 207), which is faster than the AMD EPYC of the other runs. Shares are `cpu-clock` samples of the four survivors over 6 s of the outage.

| | Limit | 9,200 per core | 14,000 per core |
|---|---|---|---|
| Every shard writable | 0.5 s | 0.55 s | 0.71 s |
| A create's p50; p99 in most seconds of the outage | 4.3 ms | 8; 15 ms | 17; 35 ms |
| Worst window's write p99 at the return | | No return | **87 ms** |
| Half; 90%; all of the shards repaired | | | 7; 11; 14 s |
| Leaders are back | | | 15 to 17 s |
| Computing: requests and objects | | 16% | 17% |
| Computing: replication | | 13% | 9% |
| Computing: engine | | 12% | 16% |
| Computing: TLS; event loop and codec | | 5; 5% | 6; 6% |
| Sending; the receiver's work, which loopback charges to the sender | | 5; 8% | 7; 9% |
| Receiving and epoll | | 4% | 5% |
| System calls for the disk; other kernel work | | 5; 2% | 5; 3% |
| Merges; other threads | | 4; 5% | 5; 4% |
| Idle | | 17% | 7% |
| The worker waits for its core: outage; return | | 9% | 8; 15% |
| A survivor's µs per operation | 24.7 | 60 | 43 |

**The machines are busy, and no part dominates.** User-mode code takes over half of the core, and its hottest function after `memmove` 2%. The disks use at most two thirds of their limits.

**The last were last because they had more work.** During the repair, snapshots take 4 to 8% of a survivor's core, and the busiest survivors run at 98%. No leader returned until the last shard was repaired,
so they carried their extra load throughout.

## `zone-loss.toml` at 40,000

Nine nodes on an idle AMD EPYC machine, in `release` builds that alternated, with `--sample-keys 16`. The host stole at most 2 s per run. `922c3be3` has the [fix for starved merges](bugs/merges-starved-by-outdated-limit.md)
and the [new cycle](replication-cycle.md). Each p99 is the worst window's from 2 s after the loss, for writes and lookups. The last column is a run of `peak.toml` for 15 s that followed.

| Lost zone | Build | Missed windows | p99, ms | Writable, s | Busiest disk, MiB/s of 32 | µs per operation | `peak.toml`: p99, ms |
|--:|---|--:|---|--:|--:|--:|---|
| 0 | `13044570` | 22 | **57; 52** | 0.72 | 28 | 17.4 | 9.5; 8.6 |
| | `922c3be3` | 0 | 46; 38 | 0.66 | 28 | 17.3 | 9.2; 8.0 |
| 1 | `13044570` | 15 | **64; 61** | 0.67 | 28 | 17.4 | 9.3; 8.4 |
| | `922c3be3` | 0 | 37; 35 | 0.65 | 28 | 17.3 | 9.8; 8.6 |
| 2 | `13044570` | 24 | **60; 55** | 0.67 | 27 | 17.4 | 10.0; 9.7 |
| | `922c3be3` | 5 | **52**; 48 | 0.67 | 27 | 17.4 | 10.2; 9.1 |

Neither build missed the check of merges here. With zones 0 and 2, the new build's worst windows begin near 39 s, and its others have 28 to 43 ms. We did not find what happens then.
In `peak.toml`, the builds do not differ, and both miss the 5 ms for lookups.

## After the work on speed

Nine nodes under `scripts/profile-run`. [The manual](../docs/performance.md#the-production-workload) has every run of `cbfba801`. On the EPYC, each zone had a run of 0.4.0 (`dist`, for 105 s) and then three of `cbfba801`
(profile-guided, at 9,200, 11,500 and 9,200), each build on its own images. The table has the runs that lost zone 1, which are the best of 0.4.0. Shares are the mean of the six survivors in the outage.

| | Limit | 0.4.0, EPYC | After, EPYC | After, EPYC | After, Xeon (`release`) |
|---|---|---|---|---|---|
| Operations/s per core | 27,000 | 9,200 | 9,200 | 11,500 | 13,500 |
| Half; 90%; all shards writable, s | 0.5 | 0.61; 0.65; 0.69 | 0.57; 0.61; 0.66 | 0.59; 0.67; 0.68 | 0.59; 0.62; 0.62 |
| Half; 90%; all shards repaired, s | | All: 11 | All: 11 | All: 19 | 9; 15; 18 |
| A create's p50 in the outage, ms | 4.3 | 16 | 11 | 29 | 10 |
| Worst write p99, ms: before; outage; return | | 16; **50; 68** | 13; 23; 25 | 22; **143; 82** | 12; 24; 29 |
| The worker computes | | 36% | 25% | 31% | 44% |
| It sends; it does the receiver's work | | 9; 23% | 9; 23% | 12; 26% | 7; 11% |
| It receives | | 6% | 6% | 8% | 6% |
| It calls the disk; other kernel work | | 5; 4% | 6; 4% | 7; 4% | 5; 2% |
| Other threads | | 8% | 11% | 10% | 11% |
| Idle; on the busiest survivor | | 10; 8% | 15; 14% | 4; 2% | 15; 14% |
| A survivor's µs per operation | 24.7 | 65 | 62 | 56 | 42 |

With zones 0 and 2, 0.4.0 had 96 and 90 ms in the outage, and 137 and 147 ms at the return. It missed the check of merges with zones 0 and 1.
A defect of the script, since fixed, lost the earlier figures of the repair on the EPYC.

On the Xeon, one run met the target at 17,000, with 34 µs per operation on a survivor. One at 20,000 took 31 µs, and had a p99 of 70 ms in the outage and 248 ms after the return.
That machine is therefore within twice the limit. Release 0.4.0 has not run there on nine nodes.

| Change | Its gain by itself |
|---|---|
| [TLS records](tls-records.md) | 4 points of a survivor's core |
| [The worker](worker-cpu.md) | 2.5 to 4.5 points |
| [The engine](storage-cpu.md) | About 5% of the processor time |
| [A profile-guided build](profile-guided-build.md) | 3.7 points |
| [The cycle](replication-cycle.md) | A fifth of the latency at 13,500 |
| [The client delay](longest-delays.md) | A lookup's p99 from 60 to 44 ms, at a forced level |
| [The return](zone-return.md) | Its worst window from 87 to 41 ms |

Most of these rest on one or two six-node runs.

## What stands in the way

- **The kernel.** On the EPYC it takes half of a survivor's core, and user mode a quarter, so no work on the product's code could reach 20,000 there. The largest part is the receiver's work, 15 µs per operation against 5 on the Xeon,
  probably for waking a generator thread on another virtual core. A generator that sleeps less would hide it. We left the benchmark as it is, because a real network has costs of its own for the node.
- **Later runs are slower, and we do not know why.** At 9,200 on a quiet host, the outage's median window rose from 20 ms in the third run on the images to 21, 26 and 31 ms, and to 179 ms in the ninth, which was not profiled.
  The records had grown by about 40% by then, and the largest RSS from 303 to 351 MiB. Merges that lag behind their [lower share](zone-return.md) are another suspect. 0.4.0 had only three runs on its images, and the Xeon five.
- **The disk.** An operation still takes 0.66 device reads, so at 20,000 the busiest survivor would need about 21,400 of its 24,000 IOPS.
- **The host.** Its stalls fail operations at any of these rates.
