# A profile-guided build

## Problem

A survivor's [profile is flat](time-nine-nodes.md): user-mode code takes a third to a half of its core, in hundreds of functions that each run briefly between system calls.

## Options

| Option | Result |
|---|---|
| A profile in the repository | Not built. Symbol names contain a hash of the compiler, the profile and each crate's version, so a release's own version change would silently void it |
| **Train in the build script** | Chosen ([`build-optimized`](../scripts/build-optimized)). It took 11 minutes on 32 cores beside a `dist` build, which took 15 |
| A fat link for both builds | Not measured. Each link is serial, and takes about ten minutes |
| A hook that writes the counters at exit | Not built. The testbed kills its nodes, and a node ends with `_exit`. Counters that are mapped to a file need no code in the product |
| Training in the Dockerfile | Not built. A build container cannot enforce the memory limit, and we have no engine to test it on |

**Wrong guess.** We took mapped counters to work with rustc's default instrumentation. `llvm-profdata` rejected every file as truncated, because that mode writes no value profiles. They are now disabled,
so indirect calls are not promoted.

## Measurement

Nine nodes on a virtual machine with 32 AMD EPYC cores of family 25, with `production.toml --tls` at 11,500 operations/s per core for 115 s, under `scripts/profile-run`. Both builds are of one commit, which had the new
[record layer](tls-records.md) but not the new [cycle](replication-cycle.md) or [return](zone-return.md). They alternated on one set of disk images. The training had three nodes with 1.5M objects each.

| Build | Lost zone | Steal time, s | A survivor's user mode, % of its core: before; outage; after | Idle in the outage | A create's p50 in the outage | Worst write p99, ms: before; outage; return | Unsuccessful of 11.9M |
|---|--:|--:|---|--:|--:|---|--:|
| `dist` | 0 | 373, with the preload | 31; 31; 33 | 10% | 16 ms | 17; 83; 72 | 0 |
| Profile-guided | 0 | 1 | 26; 28; 27 | 12% | 15 ms | 13; 51; 76 | 0 |
| `dist` | 1 | 44 | 33; 32; 34 | 9% | 19 ms | 18; 77; 130 | 0 |
| Profile-guided | 1 | 491 | 30; 33; 29 | 3% | 34 ms | 146; 89; 651 | 1,007 |
| `dist` | 2 | 340 | 34; 33; 37 | 8% | 19 ms | 17; 406; failed | 321,362 |
| Profile-guided | 2 | 331 | 31; 31; 30 | 8% | 17 ms | 148; 270; 96 | 1,677 |

User mode took less in eight of the nine pairs of phases, by 3.7 points of the core on average, or a ninth of itself. Adaptive batching spends that on shorter cycles, so CPU per operation hardly fell: 61 to 63 µs against 62 to 64.
**The host spoiled the latencies of four runs**, so they establish no gain in the p99. No run had a violation, and none met the target. Backups, restores and HTTP are not trained, and were not timed.
