# The cost of the link and election fixes

This compares `13044570` with `2fc67fc0`, which adds the link and election fixes and all other changes between them. **On a quiet host, CPU per operation differs by under 1% in each pair of runs.**
The runs are too few to show or exclude a change in tail latency. None of the 12 runs had a violation, an error or an unenforced limit.

## Method

The machine was a virtual machine with 32 AMD EPYC cores of family 25, 128 GiB, Linux 6.18 and Rust 1.95.0. It ran nothing else, but its host has other tenants.
Each commit ran its own `zonemeta-bench`, built with the `release` profile, not `dist`. The commits alternated for three rounds, and zone 0 lost power in every run.
Each commit had its own disk images for `production.toml`: round 1 preloaded them, and rounds 2 and 3 continued on them.

```sh
sudo apt-get install -y nftables iproute2 e2fsprogs
# Once in each commit's checkout. The tmpfs is unmounted after the commit's last production run.
cargo build --release --locked --bin zonemeta --bin zonemeta-bench
image_directory=/mnt/tmpfs-$(basename "$PWD")
sudo mkdir -p "$image_directory" && sudo mount -t tmpfs -o size=62g tmpfs "$image_directory"
# Once, to touch the memory.
for index in $(seq 29); do timeout 150 python3 -c 'import time; data = b"x" * (3900 << 20); time.sleep(30)' & done; wait
# In each round and checkout, with a limit of at least 18,300 file descriptors.
sync; sudo target/release/zonemeta-bench run workloads/production.toml --tls --sample-keys 256 \
    --disk-dir "$image_directory/disks" --output-dir /var/tmp/run-production
sync; sudo target/release/zonemeta-bench run workloads/zone-loss.toml --ops-per-node 33000 \
    --fault-zone 0 --seed 970 --sample-keys 16 --output-dir /var/tmp/run-zone-loss
```

Figures come from `report.json`, and runs are in their order. Each p99 is the worst 5 s window's, in ms, for writes and then lookups. Windows that overlap the 2 s after the loss are excluded,
also from the lowest success ratio. A window that spans the return counts as after it. Steal time is the sum over the 32 cores and includes the preload.

**The host was contended in the three runs marked \*.** Their steal times differ, so they do not compare the commits.

## `production.toml` at 9,200 operations/s per core

| Round | Commit | Steal time, s | Unsuccessful of 12,426,181 | Lowest success ratio | Writable, s | CPU per operation, µs | Packets per operation | Peak RSS, MiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1\* | `13044570` | 7,167 | **9,182,416** | **17.5%** | **1.11** | 177.19 | 1.021 | 269 |
| 1\* | `2fc67fc0` | 4,441 | **10,014** | **98.07%** | 0.87 | 85.39 | 3.355 | 290 |
| 2 | `13044570` | 1 | 0 | 100% | 0.68 | 80.87 | 3.349 | 274 |
| 2 | `2fc67fc0` | 2 | 0 | 100% | 0.73 | 80.82 | 3.342 | 287 |
| 3 | `13044570` | 3 | 0 | 100% | 0.75 | 81.89 | 3.329 | 283 |
| 3 | `2fc67fc0` | 3 | 0 | 100% | 0.77 | 82.41 | 3.339 | 295 |

| Round | Commit | p99 before the fault | With the zone down | After the return | Outage's median write p99 | Missed windows of 140 |
|---|---|---|---|---|--:|--:|
| 1\* | `13044570` | **Over 1% fail** | **Over 1% fail** | **Over 1% fail** | **Over 1% fail** | **140** |
| 1\* | `2fc67fc0` | 39.4; 35.6 | **720.9; 671.7** | **Over 1% fail** | **183.3** | **73** |
| 2 | `13044570` | 16.1; 14.3 | **165.9; 160.8** | **82.9; 79.9** | 39.7 | **25** |
| 2 | `2fc67fc0` | 17.3; 15.4 | 47.9; 44.8 | **59.9; 56.3** | 36.1 | **10** |
| 3 | `13044570` | 20.9; 18.4 | **105.0; 99.3** | **62.0; 58.4** | 42.2 | **26** |
| 3 | `2fc67fc0` | 21.4; 19.6 | **139.3; 136.2** | **85.0; 81.9** | **68.1** | **62** |

The first run also missed the check of merges on two nodes.

## `zone-loss.toml` at 33,000 operations/s per core

The zone does not return in this workload.

| Round | Commit | Steal time, s | Unsuccessful of 18,411,625 | Lowest success ratio | Writable, s | CPU per operation, µs | Packets per operation | Peak RSS, MiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1\* | `13044570` | 1,231 | **6,588,483** | **30.8%** | **2.02** | 21.68 | 0.188 | 667 |
| 1 | `2fc67fc0` | 0 | 3 | Over 99.999% | 0.67 | 20.47 | 0.647 | 812 |
| 2 | `13044570` | 4 | 9 | Over 99.999% | 0.60 | 20.64 | 0.577 | 815 |
| 2 | `2fc67fc0` | 1 | 70 | Over 99.999% | 0.67 | 20.72 | 0.559 | 819 |
| 3 | `13044570` | 1 | 180 | Over 99.999% | 0.69 | 20.67 | 0.569 | 819 |
| 3 | `2fc67fc0` | 2 | 5 | Over 99.999% | 0.68 | 20.67 | 0.576 | 819 |

| Round | Commit | p99 before the fault | With the zone down | Outage's median write p99 | Missed windows of 52 |
|---|---|---|---|--:|--:|
| 1\* | `13044570` | **Over 1% fail** | **Over 1% fail** | **Over 1% fail** | **52** |
| 1 | `2fc67fc0` | 18.7; 21.1 | 37.1; 34.0 | 28.8 | 0 |
| 2 | `13044570` | 19.2; 21.0 | 37.9; 35.8 | 31.0 | 0 |
| 2 | `2fc67fc0` | 18.4; 20.9 | 44.0; 41.7 | 33.5 | 0 |
| 3 | `13044570` | 18.6; 21.0 | 37.1; 36.1 | 32.4 | 0 |
| 3 | `2fc67fc0` | 17.9; 20.1 | 40.7; 39.4 | 31.7 | 0 |

## Conclusions

These rest on the runs on a quiet host: two of each commit per workload, and a third of `2fc67fc0` for `zone-loss.toml`.

- The commits' ranges overlap for CPU per operation, packets per operation and the time until every shard is writable, in both workloads.
- **Both commits miss the p99 target of `production.toml` in every run.** With the zone down and after the return, `2fc67fc0` is better in one pair and worse in the other.
- Both meet the target of `zone-loss.toml`. With the zone down, the write p99 is 37 to 44 ms for `2fc67fc0` and 37 to 38 ms for `13044570`. It is higher in both pairs, so a cost of a few ms is possible but not established.
- In `production.toml`, the peak RSS of `2fc67fc0` is 12 to 13 MiB higher in both pairs, and the ranges do not overlap.

Slow or lossy links, the loss of zones 1 and 2, and larger clusters were not measured.
