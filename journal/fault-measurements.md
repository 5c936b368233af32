# Measuring the fault workloads

All runs are of `74b43ca`; [docs/performance.md](../docs/performance.md) has the hardware, commands and targets. No run
had a violation, an error or an unenforced setting.

Latencies are in ms; "failed" as a p99 means that over 1% failed. "Writable" is `all_shards_writable_s` for each kill,
stop or wipe, or for the slow disks of `slow-fsync.toml`, and in parentheses the time after the revert. "Outage" is
`longest_outage_s`. Elections include transfers.

| Run | Cores | Offered | `retry_later`; timed out | Writable, s | Outage, s | Elections; transfers | RSS, MiB | CPU, µs/op | Lag p99 |
|---|---|---|---|---|---|---|---|---|---|
| zone-loss, zone 0 | 0-15 | 5,135,477 | 0; 0 | 0.64 | 0.73 | 49; 0 | 445 | 78.0 | 0.6 |
| zone-loss, zone 1 | 0-15 | 5,135,477 | 0; 0 | 0.73 | 0.81 | 49; 1 | 437 | 75.5 | 2.8 |
| zone-loss, zone 2 | 0-15 | 5,135,477 | 0; 0 | 0.57 | 0.65 | 48; 0 | 458 | 78.1 | 1.1 |
| retry-storm 1 | 16-31 | 5,797,952 | 29,093; 154,020 | 2.89 | 2.96 | 194; 121 | 632 | 70.4 | 3.2 |
| retry-storm 2 | 16-31 | 5,797,952 | 40,845; 132,705 | 3.10 | 4.26 | 194; 121 | 655 | 68.2 | 3.1 |
| retry-storm 3 | 16-31 | 5,797,952 | 29,972; 144,450 | 3.07 | 3.18 | 194; 121 | 650 | 71.1 | 2.4 |
| slow-fsync | 0-15 | 3,310,662 | 12,228; 5 | 0.93 | 2.98 | 2; 2 | 250 | 86.1 | 0.8 |
| rolling-restart | 16-31 | 4,144,492 | 0; 0 | 0.12, 0.11, 0.11 (0.12 each) | 0.17 | 290; 236 | 280 | 89.6 | 4.4 |
| hot-shard | 0-15 | 6,342,844 | 0; 0 | 0.59, 0.57, 0.67 (0.44, 0.47, 0.48) | 0.77 | 290; 145 | 377 | 86.9 | 0.6 |
| node-rebuild | 16-31 | 3,312,528 | 0; 0 | 0.53 (0.29) | 0.62 | 34; 17 | 258 | 94.7 | 7.5 |
| power-loss | 0-15 | 3,726,684 | 80,735; 379,102 | 7.15 (2.15) | 7.22 | 175; 24 | 280 | 96.2 | 2.2 |
| peak | 16-31 | 4,969,132 | 0; 0 | | 0.19 | 0; 0 | 241 | 92.9 | 7.0 |

A window misses if its success ratio is under 0.999 or its write or lookup p99 is at least 50 ms.

| Run | Windows considered | Worst success ratio | Worst p99: write; lookup | Starts of missed windows, s | Overall write p50; p99 | Overall lookup p50; p99 |
|---|---|---|---|---|---|---|
| zone-loss, zone 0 | Outside 20-22 s | 1 | 100.9; 11.2 | 7-11 | 11.5; 34.3 | 2.7; 10.6 |
| zone-loss, zone 1 | Outside 20-22 s | 1 | 104.4; 20.1 | 0-1, 29-32 | 16.8; 64.8 | 3.4; 17.5 |
| zone-loss, zone 2 | Outside 20-22 s | 1 | 64.5; 21.9 | 10-14, 38-43 | 13.2; 43.3 | 2.9; 11.5 |
| retry-storm 1 | From 50 s | 1 | 65.3; 13.6 | 62-65 | 15.9; failed | 3.3; 663.6 |
| retry-storm 2 | From 50 s | 1 | 84.5; 23.2 | 50, 52-56 | 19.7; failed | 4.2; 487.4 |
| retry-storm 3 | From 50 s | 1 | 41.2; 27.4 | None | 15.9; failed | 3.6; 561.2 |
| slow-fsync | From 10 s | 0.927 | failed; 12.7 | All; no latency target | 481.3; failed | 2.5; 9.7 |
| rolling-restart | All | 1 | 167.9; 169.0 | 23-29 | 10.6; 34.8 | 2.7; 27.8 |
| hot-shard | Outside 2 s after each kill | 1 | 39.9; 35.6 | None | 10.6; 41.0 | 2.7; 16.5 |
| node-rebuild | From 5 s | 1 | 71.2; 69.1 | 7-11, 22-32 | 10.1; 47.4 | 2.7; 43.3 |
| power-loss | All | 0 | failed; failed | 10-22 | 10.3; failed | 2.7; failed |
| peak | All | 1 | 82.4; 80.4 | 16-21, 29-34, 39-42, 47-51 | 9.7; 48.4 | 2.6; 39.9 |

- `retry-storm.toml`: the lowest successful throughput from 30 s was 71,465, 73,575 and 75,458 operations/s. The number
  of shards that lost their leader was not recorded; the bound of 96 elections assumes a third of the shards.
- `hot-shard.toml`: from the "starting" log line to the "serving" line, nodes 0 to 8 took 0.97, 1.73, 1.00, 1.23, 1.48,
  1.76, 0.71, 1.48 and 1.01 s.
- `node-rebuild.toml`: the wiped node wrote 19 MiB/s from 5 to 20 s, or 17 MiB/s from 5 to 24 s, and 4 MiB/s at rest,
  of a permitted 32. That is 53% or 48% of the spare bandwidth, including compaction. The repair's end was not recorded.

## Doubts

- The cause of the p99 misses is unknown. `e792409` had a worst `peak.toml` window of 14 ms
  [with the machine to itself](baseline.md). Here two clusters shared it, the virtual CPUs waited 322 s for the host in
  470 s on 32 cores, and the generator's lag p99 reached 7.5 ms instead of 1 ms. Three `zone-loss.toml` runs with one
  cluster at a time would separate interference from a regression.
- An earlier series on `55015c5` gave no figures, because its summary script read a field that the report no longer
  has. The repeat had time for only one run of most workloads, and none of `zone-return.toml` or a 600 s `peak.toml`.

## Second round

Machine A was idle (`0d40bb9`), B waited for its host for 8 to 33% of the time (`00da931`), and C was 14 reserved cores of a loaded machine (`0d40bb9`). Values are in the order of the runs.

| Workload | Machine | Writable, s | Window p99: write; lookup | Elections; transfers | Other |
|---|---|---|---|---|---|
| zone-loss, zones 0 to 2 | A | 0.53, 0.55, 0.51 | 23.0, 19.2, 17.9; 11.5, 10.4, 9.6 | 49, 48, 48; 1, 0, 0 | None failed |
| retry-storm | A | 2.28, 2.54, 2.57 | 25.3, 22.3, 19.8; 12.5, 13.8, 11.8 | 71, 73, 73; 136, 136, 135 | Longest outage 2.63 s |
| node-rebuild | A | 0.51, 0.48, 0.50 | 13.4, 13.6, 15.0; 6.3, 6.0, 7.2 | 18, 19, 19; 19, 24, 24 | Spare share 59, 58, 64% |
| zone-return | B | Lost, 0.59, 0.56 | 56.1, 31.0; 25.1, 14.5 | 49, 49; 50, 50 | Spare share 76, 79% |
| slow-fsync | C | 0.63, 0.70, 0.68 | | 0, 0, 0; 5, 3, 4 | 11,488, 5,324 and 9,502 failed |
| hot-shard | C | 0.67, 0.62, 0.70 | | 143, 143, 145; 148, 149, 149 | Restart 1.82, 1.81, 1.76 s; 200, 1,278 and 913 failed |
| rolling-restart | C | 0.12, 0.16, 0.12 | | 56, 56, 52; 236, 239, 239 | None failed |

Elections exclude transfers here.

| Overload | Machine | Mean; lowest successes/s per node | Timed out, % | Normal after, s |
|---|---|---|---|---|
| backoff | A, B, B | 137,782, 66,148, 75,881; 107,828, 50,207, 65,438 | 0, 0.011, 0 | 1, 4, 1 |
| immediate | B | 74,303, 86,073, 94,789; 67,866, 79,937, 86,414 | 0 | 1, 1, 1 |
| bucket | C | 91,910, 80,125, 92,451; 82,275, 77,524, 84,982 | 0 | 2, 1, 1 |
| disk | B | 8,592, 8,592, 8,564; 5,850, 6,632, 6,647 | 0.106, 0, 0.047 | Not within 5 |

- Nine nodes at 150,000 offered each served 117,000, but the generator lagged by 2.4 s on its 23 cores.
- `overload-bucket.toml` at `--ops-per-node 40000` exceeds the validator's rate limit, so it ran at 20,000, which is 1.5 times capacity in total.
- Machine B was meant to be idle. There was no time to repeat its runs.
- The hot-shard failures were not investigated. The generator lagged by 434 ms in one of those runs.

## Third round

[docs/performance.md](figures-0.1.0.md#faults) has the method. Values are for seeds 900, 901 and 902. Only `retry-storm` and the
overloads had failed operations. The virtual CPUs waited for 2 to 47 s in each group of runs, of about 4,700 CPU seconds.

| Workload | Writable, s | Window p99: write; lookup | Elections without transfers | Other |
|---|---|---|---|---|
| zone-loss, zone 0 | 0.54, 0.51, 0.52 | 23.0, 10.9, 10.2; 10.9, 4.8, 4.4 | 49, 50, 49 | |
| zone-loss, zone 1 | 0.53, 0.53, 0.51 | 13.8, 10.6, 11.5; 6.4, 4.5, 5.0 | 48, 48, 48 | |
| zone-loss, zone 2 | 0.52, 0.49, 0.52 | 23.3, 12.2, 10.3; 10.9, 4.8, 4.3 | 48, 48, 48 | |
| retry-storm | 3.00, 2.27, 2.27 | 16.8, 14.1, 14.8; 8.0, 7.6, 7.9 | 79, 87, 80 | 51,547, 44,141 and 43,488 failed in the storm |
| slow-fsync | 0.62, 0.61, 0.61 | 614, 610, 610; 5.9, 5.1, 4.8 | 0, 0, 0 | |
| node-rebuild | 0.48, 0.49, 0.50 | 16.4, 9.7, 9.7; 10.8, 3.6, 3.7 | 17, 17, 17 | Spare share 52, 60, 60% |
| zone-return | 0.52, 0.49, 0.52 | 20.9, 11.1, 11.0; 9.9, 4.9, 4.9 | 49, 49, 49 | Spare share 77, 79, 81% |
| hot-shard | 0.58, 0.59, 0.68 | 12.4, 11.8, 12.4; 6.3, 5.7, 12.3 | 148, 144, 148 | Restart 2.02 s each |
| rolling-restart | 0.11 each | 11.0, 10.8, 11.0; 5.0, 4.9, 5.0 | 54, 54, 53 | |
| zone-repair | 0.51, 0.50, 0.49 | 28.0, 14.9, 14.4; 13.7, 7.6, 7.4 | 51, 49, 49 | Third copies at 43, 42, 43 s |
| resize | | 38.1, 193.5, 46.8; 33.3, 189.4, 42.0 | 102, 112, 106 | 18 nodes at 37, 40, 41 s; 9 at 99, 99, 98 s |
| hot-bucket-random | | 20.2, 16.6, 17.5; 12.5, 9.5, 10.8 | One per split | Imbalance 1.08, 1.11, 1.07 |
| hot-bucket-users | | 18.6, 16.5, 19.5; 11.4, 9.9, 12.4 | One per split | Imbalance 1.06, 1.07, 1.09 |

| Overload; nodes | Mean; lowest successes/s per node | Normal after, s | Generator's lag p99, ms |
|---|---|---|---|
| backoff; 3 | 129,739, 121,981, 115,519; 108,844, 114,435, 106,716 | 1, 1, 1 | At most 3.5 |
| immediate; 3 | 133,059, 129,614, 131,572; 111,667, 117,672, 121,593 | 1, 1, 1 | At most 2.0 |
| bucket; 3 | 138,758, 129,243, 113,051; 128,546, 118,687, 106,537 | 1, 1, 1 | At most 2.0 |
| backoff; 9 | 104,334, 105,480, 99,036; 97,411, 100,322, 94,693 | 2, 2, 3 | 1,204, 1,557, 2,196 |
| immediate; 9 | 97,607, 101,206, 94,979; 87,654, 90,510, 90,392 | 1, 1, 1 | 485, 101, 240 |
| disk; 9 | 9,661, 9,561, 9,624; 6,688, 7,023, 6,724 | 2, 2, 3 | At most 1.4 |

- The second round's 56 ms for `zone-return` did not recur on a quiet host.
- The miss of `resize` is not only noise from shared cores, as we had assumed: it occurred with a core per node. Lookups were as
  slow as writes, and the generator did not lag, so a worker stalled while the first replicas moved. The run was not traced.
- With 600 processes, operations that were scheduled 1 to 2 s before the freeze were already slow in all three runs, and the
  failures and lost probes began then. The idle nodes alone took over 8 of the 16 cores. In a fourth run, of `429f306`, they
  took half as much, nothing was slow before the freeze, and nothing failed. That suggests saturated cores, but was not confirmed.
- Ten minutes of `peak` had a window p99 of 27, 23 and 309 ms for writes, with 1, 1 and 19 transfers and no other election.
  The slow window started at 423 s, on a machine whose other cores were in use. It was not traced.
