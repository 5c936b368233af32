# Superseded figures

Runs that the manual no longer lists, because the code that they measured has changed. [Release 0.1.0](figures-0.1.0.md) has its own entry.

## Data beyond memory

These precede page-aligned blocks, [resumable reads](resumable-reads.md) and the confirmation of each read. p99 is the worst 5 s window's, for writes and then lookups.

Each node has 512 MiB of memory, and a disk capped at 128 MiB/s and 16,000 IOPS whose image is on a tmpfs. Each row is one run, beside up to
three other clusters. The *short form* of `large-data.toml` starts with the 11 to 12 million records that the whole workload has at its outage,
keeps that outage of 120 s, and ends about 45 s after it.

| Workload | Version | Operations/s per core | Failed operations | p99 with the zone down | p99 during repair | Highest reads of a survivor | Target |
|---|---|---|---|---|---|---|---|
| The short form, 3 nodes | `a138385` | **9,200** | 0 | 20; 15 ms | 43; 29 ms | 9,000/s; 78 MiB/s | Met |
| | `a138385` | 11,500 | 1 | 26; 19 ms | **68; 52** ms | 12,000/s; 115 MiB/s | **Missed** |
| | `f9d7664` | 14,000, the goal | 3,612 | 38; 28 ms, until **83; 55** around the return | **Over 1% fail** | 15,000/s; at the cap | **Missed** |
| With 256 MiB/s and 24,000 IOPS | `a138385` | 14,000 | 0 | 39; 27 ms | **95; 69** ms | 14,000/s; 118 MiB/s | **Missed** |
| `large-data-repair.toml`, 9 nodes | `a138385` | 9,400 | 0 | 23; 22 ms before any copy | **59; 50** ms | 12,000/s; at the cap | **Missed** |

In the last row, all 145 extra copies were complete within 130 s of the repair delay, and were dropped within 30 s of the return. At 14,000, the
caps cause the failures but not the latency.

The whole `large-data.toml` ran once, with `88b371f` on five reserved cores of a busy machine. **None of its 33 million operations failed**
while the data grew from three to seven times the memory, and the repair took 12 s. The median window's write p99 was 23 ms, but
**11% of the windows exceeded 50 ms**, with or without a fault, by up to 218 ms. Disk writes stayed at 7 to 15 MiB/s after the first minute.
That load needs about 10,000 read IOPS, 80 MiB/s of reads and 20 MiB/s of writes; lower caps were not run.

## Full density

Commit `f9d7664` against release 0.1.0, with 150 million records.

| Figure | Target | Result | 0.1.0 |
|---|---|---|---|
| Disk per record | 200 bytes | 192 | 191 |
| Block reads per uncached lookup; per missing key | 1.1; 0.05 | 1.006; 0.013 | 1.01; 0.017 |
| From a start with a cold page cache until ready, with log replay; the worst of three | 10 s | 1.5 s | Not measured |
| Write amplification while loading the second half | | 2.4 | 2.4; up to 2.8 under uniform overwrites |

## Workers

Each figure is the worst of three runs at the highest rates that were tried.

| Version | Cores | Operations/s per node | Runs that met the target | p99 of writes; lookups | CPU per operation |
|---|--:|--:|---|---|---|
| `0e0fa4d` | 1 | 66,000 | 3 of 3 | 39 ms; 18 ms | 10.7 µs |
| | 4 | 168,000 | 3 of 3 | 19 ms; 8 ms | 15.1 µs |
| | 4 | 232,000 | 3 of 3 | 29 ms; 12 ms | 11.4 µs |

Release 0.1.0, in runs that alternated with those:

| Version | Cores | Operations/s per node | Runs that met the target | p99 of writes; lookups | CPU per operation |
|---|--:|--:|---|---|---|
| 0.1.0 | 1 | 66,000 | 2 of 3 | 200 ms; 135 ms | 10.4 µs |
| | 4 | 168,000, the highest tried | 3 of 3 | 33 ms; 17 ms | 14.0 µs |

## A sidecar through a zone loss

The example that preceded the [Go module](go-and-asyncio-clients.md), with unary calls, ran 16 workers for 10 s through a sidecar with one thread, against `zonemeta dev --nodes 6` of commit `52f3ae1` on six
reserved cores. After 3 s, one zone got SIGSTOP. In one run per zone, none of 153,670 uploads failed, and the slowest upload with its
lookup took 481 ms.

## Capacity

| Case | Version | Runs | Operations/s per core | Share of the roofline | Writable | p99 | CPU; packets per operation | Target |
|---|---|---|---|---|---|---|---|---|
| `zone-loss.toml` | `2e8bebc` | 3 | 33,000 | 57% | 0.68 s | **57; 56** ms | 21 µs | Met in two |
| | `f6efe23` | 3 | 40,000 | 69% | 0.68 s | **424; 219** ms | 17 µs | **Missed** in all three; 98.0% success in the worst window |
| Its first 7 s | 0.1.0 | 3 | 40,000 | 69% | | **56**; 13 ms | | **Missed** in all three |
| `peak.toml` for 12 s | 0.1.0 | 3 | 9,200 | | | **10.4**; 4.99 ms | 86 µs | Writes miss |

## The production workload before release 0.4.0

Commit `d60a295d`, in [the third series](nine-node-measurements.md#third-series-d60a295d). p99 is that of writes and then lookups.

| Operations/s per core | Lost zone | Host's steal time | Missed windows of 140 | Lowest success ratio | Writable | p99 before the fault | With the zone down | After the return |
|---|---|---|---|---|---|---|---|---|
| 9,200 | 1 | 21 s | 0 | 100% | 0.68 s | 22; 20 ms | 42; 39 ms | 46; 42 ms |
| | 2 | 8 s | **30** | Over 99.99% | 0.63 s | 16; 14 ms | **223; 220** ms | **222; 219** ms |
| | 0 | 1,525 s | **134** | **56%** | 0.92 s | **729; 680** ms | **Over 1% fail** | **Over 1% fail** |
| 7,500 | 0 | 907 s | **89** | 99.96% | 0.75 s | **103; 96** ms | **193; 190** ms | **449; 438** ms |
| 6,500 | 1 | 1 s | 0 | 100% | 0.65 s | 11; 10 ms | 19; 17 ms | 24; 21 ms |
| | 2 | 670 s | **90** | **68%** | 0.67 s | 11; 10 ms | **124; 118** ms | **Over 1% fail** |
