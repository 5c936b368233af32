# Processor time of a survivor

## Problem

With a zone down, a survivor of `production.toml` is saturated, and [needs about 15% less processor time](latency-tail.md#open). Its profile is flat.
Earlier attempts showed no gain, because equal runs differed more than the changes.

## Method

The virtual machine (Intel Xeon, model 207, with a load average of 50 to 90 on its other cores) has no performance counters. Two things removed most of the noise:

- **The two builds are the two survivors of one run.** They share the host's state and the load. A second run swaps them.
- **Batching is fixed.** A temporary patch reports a load of 100% and starts a round every 2 ms, which is about the 32 requests of a saturated round. Otherwise a faster build only makes more rounds.

Three nodes had 1,800 TLS clients, 9M records each and 512 MiB, at 9,200 operations/s per core. The figure is the worker's CPU time per operation over 9 s, about 40 µs, as a ratio of the two
survivors. No run compared equal builds. One position was up to 4% cheaper in the later runs, so only the mean of a swapped pair counts.

## Each change

| Change | Ratio in each run | Added memory | Decision |
|---|---|---|---|
| Huge pages for the whole heap, and the default `purge_delay` | 0.93, 0.91, 0.92 | 80 MiB | Not kept. [Such nodes were killed](bugs/outage-exceeds-memory-limit.md) |
| Huge pages for the write buffers, and for heap regions that are 75% resident; a prototype | 0.97, 0.94 | 10 to 25 MiB | |
| Those from 45%, against that | 0.96, 0.98 | 28 MiB more | |
| **The product: from 50% used, within 22 MiB** | 0.94, 0.96 | 13 to 17 MiB | Kept |
| A `purge_delay` of 25 ms, against 75% alone | 0.98, 0.98 | 19 MiB more | Not kept. No budget bounds it |
| Fat link-time optimization, with one codegen unit | 0.93, 0.96 | | Kept, with the default codegen units |
| Thin link-time optimization, against fat | 1.01, 1.08 | | Not kept |
| A longest cycle of 6 ms in place of 12 | 0.98, 1.03 | | Not kept. The peer pays for the frames too, so the ratio shows too little. The log thread takes 1.2 µs in place of 0.7 |
| The 40 MiB of code in huge pages, against the first row | 1.01, 0.99 | 35 MiB | Not kept |
| Reno in place of BBR | 1.00, 1.00 | | Not kept |
| The client delays its acknowledgements, with `TCP_QUICKACK` off after each request | 0.99, 0.99 | | Not kept. It costs the client a system call, and on loopback it mostly moves work to the client's core |

**Together, the two kept changes gave 0.89, 0.96, 0.90 and 0.97, a mean of 0.93.** That is less than the product of their own ratios. This build had the default codegen units,
which were not measured alone, so one unit may gain about 3% more. Its link took over ten minutes on the busy machine.

### Cost elsewhere

Three nodes for 20 s, with a zone lost at 6 s, in two alternating runs before and after all changes. These workloads have no memory limit, so their heaps already had huge pages.

| Workload | Worst write p99, ms: before | After | CPU per operation, µs: before | After |
|---|---|---|---|---|
| `zone-loss.toml` at 40,000 | 33, **64** | 32, 44 | 15.7, 13.3 | 15.1, 13.6 |
| `many-clients.toml` at 18,000, with 999 TLS clients | 40, 28 | 35, **54** | 33.0, 32.7 | 33.3, 31.0 |

Every operation in those windows succeeded. The runs show neither a gain nor a loss.

## Huge pages within a budget

| Option | Result |
|---|---|
| A fixed arena of huge pages for mimalloc | Not built. mimalloc prefers its first arena, which exists before the limit is known. It also assigns each 32 MiB to one kind of page, so all of the arena could be waste |
| Huge pages until memory is short | Not built. The untouched parts of the allocator's pages cannot be returned afterwards |
| **Small pages, and `MADV_COLLAPSE` for dense regions** | Chosen ([`huge_pages.rs`](../crates/server/src/system/huge_pages.rs)). The thread took 0.7% of the core with a scan per second, which the ratio omits; it now scans every 2 s |

Residency alone does not show that a region is dense. If its contents are freed gradually, each collapse would refill it. The thread therefore counts only pages that do not start with zeros,
and charges the pages that it adds to a budget until they are used or freed. The budget comes out of the [pool](../docs/design/memory.md#the-pool).

### Under overload

`scripts/check-memory --duration-s 3` over HTTP. No node died in any run.

| Limit, MiB | Cases | Peak RSS without huge pages | With them |
|---|---|---|---|
| 384 | All 38 | 259 | **353**, and one call on the other bucket timed out |
| 384 | The 8 largest writes and deletions, twice | 232, 229 | 244, 252 |
| 448 | All 38 | | 292. No `delete_bucket` succeeded within the 3 s, at a load average of 100 |
| 512 | All 38 | | 306 |

The 353 MiB did not recur, and we did not find their cause. The smallest budget rose from 8 to 16 MiB because of them, which excludes limits below about 450 MiB.

## The zone's return

At 13,000 operations/s per core, a survivor's worker took 75 to 80% of its core. Merges took up to 8%, and at the return snapshots took another 8% for 6 s, while the p99 of single seconds rose from about 35 to 70 ms.
Commit `4980653e` gave merges 1% while a loaded node reads snapshots, unless they are behind. In a run at 15,500 they took 1 to 2% in those seconds.

**The latency gain is not established.** Both survivors need the same setting for that comparison, and the host's noise then dominates. Each cell is one run's worst write p99 in ms, in the outage and around the return.

| Operations/s per core | Before | Merges yield | And a longest cycle of 6 ms |
|---|---|---|---|
| 13,000 | 28; 37. An earlier run had 73 at the return | 33; 37 | 26; 34 |
| 15,500 | 218; 255 | 1,614; 717 | 163; 391 |

The change cannot affect the outage, so the 1,614 show the size of the noise.

**It is removed.** With it, `row_repair_fills_disk` refused 20 of 670 puts in one run on an overloaded machine. [That repair](bugs/row-repair-takes-space-of-puts.md) needs merges to return its space, but
we did not prove the cause: six more runs with the change refused none, and peaked at 78 to 84 MiB. Twelve without it refused none either, and peaked at 76 to 83.

## The build profile

Fat link-time optimization was at first part of the release profile. Two binaries then took 12 minutes to build, `cargo test --release` linked every test that way, and six scripts had to turn it off.
It now has its own profile, `dist`. No test runs that build; only the measurements do.

## Open

- Profile-guided optimization needs a profile in the repository, and was not tried.
- TLS takes about 7% of a survivor's core, much of it in cache misses inside rustls, which exposes no address to prefetch. Callers of `memmove` take under 0.7% each.
- Page faults after the immediate purge cost 2%.
