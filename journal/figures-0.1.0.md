# The figures of release 0.1.0

These are the measurements that the release was published with. [Performance](../docs/performance.md) has the current ones.

## Faults

Nine nodes of one core at about 9,200 operations/s per node, with default settings and unmodified workloads. No run had a
violation, an error or an unenforced setting. Each figure is the worst of three runs with different seeds, and of nine for
`zone-loss.toml`. "Window p99" is the worst 5 s window's, for writes and then lookups, except the 2 s after a fault.
[Overload](../docs/design/overload.md#measurements) has its own figures.

| Workload | Figure | Target | Result |
|---|---|---|---|
| `zone-loss.toml`, each zone | All shards writable | 1 s | 0.54 s |
| | Success | 99.9% | 100% |
| | Window p99 | 50 ms | 23 ms; 11 ms |
| `retry-storm.toml` | All shards writable after the zone loss | 4 s | 3.0 s |
| | Elections, excluding transfers | 2 per lost leader | 87, for at least 48 lost leaders |
| | Lowest throughput from 30 s | Above 0 | 9,114 operations/s per node |
| | Success from 50 s | 99.9% | 100% |
| | Window p99 from 50 s | 50 ms | 17 ms; 8 ms |
| `slow-fsync.toml` | Elections, excluding transfers | 0 | 0, and no operation failed |
| `peak.toml` for 10 minutes | Elections, excluding transfers | 0 | 0, and no operation failed |
| | Window p99 | | **309 ms; 200 ms** in one run, cause unknown. The others had at most 27 ms; 20 ms |
| `node-rebuild.toml` | Success | 99.9% | 100% |
| | Window p99 | 50 ms | 16 ms; 11 ms |
| | Spare disk bandwidth used; duration | 50% | 52%; 4.0 s |
| `zone-return.toml` | Success | 99.9% | 100% |
| | Window p99 | 50 ms | 21 ms; 10 ms |
| | Spare disk bandwidth used; duration | 50% | 77%; 12.9 s |
| `hot-shard.toml` | All shards writable | 1 s | 0.68 s |
| | Restarted node serves | 5 s | 2.0 s |
| `rolling-restart.toml` | Failed operations | 0 | 0 |

These are figures of commit `5e8edca` on a separate idle machine with [the baseline's hardware](#method), whose virtual CPUs
waited for the host for at most 1% of the time. Two clusters ran side by side on 16 cores each. Their disk images were on a
tmpfs, so the disks have the workloads' caps and delays, but none of a real device's stalls. `peak.toml` ran on 16 reserved cores
of a busy machine of that type, also on a tmpfs, with one key in 16 checked: once at commit `2be6cd3`, and twice at `429f306`.

```sh
sudo apt-get install -y nftables iproute2 e2fsprogs
cargo build --release
run_workload() {
    sudo taskset -c 0-15 target/release/zonemeta-bench run "workloads/$1.toml" "${@:2}" --output-dir /dev/shm/zonemeta-run
    scripts/summarize-run /dev/shm/zonemeta-run
}
for seed in 900 901 902; do
    for zone in 0 1 2; do run_workload zone-loss --seed $seed --fault-zone $zone; done
    for name in retry-storm slow-fsync node-rebuild zone-return hot-shard rolling-restart; do run_workload $name --seed $seed; done
    run_workload peak --seed $seed --duration-s 600 --sample-keys 16
done
```

A repair's share is its disk's write rate beyond the live log, divided by the disk's limit beyond the live log.
[journal/fault-measurements.md](fault-measurements.md#third-round) lists every run.

## State engine

The [engine](../docs/design/engine.md) alone, with rows shaped like the benchmark's records. The machine is a 32-core AMD EPYC virtual machine
whose other cores ran builds. Disks are loop devices with direct I/O over images on a tmpfs, so reads are faster than a real
disk's. CPU includes background work and the generator. Write amplification is file bytes per byte of keys and values.

| Figure | Target | Result | Status |
|---|---|---|---|
| CPU per operation of `zone-loss.toml`; the roofline is 1.4 µs | 5 µs | 4.2 µs | Met |
| Write amplification of that traffic, over 2M operations | 2.3 | 1.65 | Met |
| Disk per record at 150M records, of which [174 bytes are random](density.md#bytes-per-record) | 200 bytes | 191 | Met. Metadata that is not base64 takes 15 bytes more |
| Disk per record at 50M records, under uniform overwrites | | 250 to 260 | Superseded rows may take a fifth |
| Reads per uniform lookup at 150M records; per missing key | 1.1; 0.05 | 1.01; 0.017 | Met |
| Opening 150M records with a cold page cache, reading 399 MiB | 10 s | 2.6 s | Met without a disk cap. It needs 40 MiB/s |
| Write amplification while loading from 75M to 150M records | | 2.4 | |
| Write amplification in the steady state: 50M records, three rounds of 25M overwrites | | 2.4, 2.8, 2.6 | |
| Listing page of a 3-node cluster 10 s after a million deletes under its prefix, over the page before | 2 | 1.7 for the first page; 1.3 for the median of 101 | Met |

The first two rows, the opening and the listing are the worst of three runs, and the others single runs. The rows with 50M and
150M records ran under a cgroup limit of 4 GiB. Reads are system calls for one block each; the device counted 1.02 per pair of a
present and a missing key. A node's restart also [replays its log](../docs/design/io-scheduler.md#write-pressure).

```sh
cargo build --release --bins --example measure_engine --example measure_object_model
measure=target/release/examples/measure_engine
taskset -c 2 $measure /var/tmp/mix mix 2000000
$measure /var/tmp/large load 150000000           # 27 GiB
$measure /var/tmp/large read 150000000 100000    # after dropping the page cache
$measure /var/tmp/steady load 50000000 && $measure /var/tmp/steady overwrite 50000000 25000000
target/release/examples/measure_object_model 127.0.0.1:7400 1000000    # against `zonemeta dev`
```

### Data beyond memory

`large-data.toml` offers 9,200 operations/s per node for 20 minutes to 3 nodes with one core and 512 MiB each, whose data grows
from 3.3 to 7.3 times that. **It holds the load through a zone's loss and return: 20 of 33 million operations failed.** The
latency target of 50 ms is **missed** from the loss until the repair ends. This is one run of commit `f060bb4e1c28` on five cores
of the same machine, with disks capped at 128 MiB/s and 16,000 IOPS. Disk and CPU are means of the busier survivor.

| Period | Failed | Worst window p99 of writes; lookups | Disk reads | Disk writes | CPU |
|---|---|---|---|---|---|
| Before the loss, 400 s | 0 | 46; 25 ms | 3,600 IOPS, 25 MiB/s | 8 MiB/s | 84% |
| Zone down, 120 s | 0 | 112; 60 ms | 8,500 IOPS, 60 MiB/s | 7 MiB/s | 91% |
| Repair, 99 s | 20 | 255; 158 ms | 10,400 IOPS, 84 MiB/s | 10 MiB/s; 75 at the receiver | 96% |
| Afterwards, 580 s | 0 | 48; 33 ms | 6,300 IOPS, 46 MiB/s | 9 MiB/s | 83% |

| Figure | Result |
|---|---|
| Compaction backlog | Stable. The most runs in a partition cycled between 12 and 23; write pressure starts above 24 |
| Disk limits that it needs | 11,000 read IOPS, 90 MiB/s of reads and 20 MiB/s of writes, judging by the use above. Lower caps were not run, and they lengthen the repair |
| Capacity, with the run cut to 240 s and an outage of 60 s | 13,000 operations/s per node, judged by success alone; the write p99 is 98 ms. At 15,000, 1.6% fail during the repair, which still ends. One run per rate |
| Checks | No answer was wrong, and the replicas of all 49 shards were equal |
| Resident memory | At most 395 MiB. A survivor keeps about 120 MiB more after the outage than before, which costs it page cache |

```sh
sudo target/release/zonemeta-bench run workloads/large-data.toml --nodes 3 --sample-keys 256 --output-dir /dev/shm/large-data
```

## Capacity

**Zone-loss capacity is 36,000 operations/s per core, 2.7 times the baseline's. The goal of 40,000 is missed.**

![Throughput and p99 through the loss of zone 0, at 36,000 operations/s per core](../docs/zone-loss.svg)

All figures are commit `429f3068a9a1` with default settings, on [the baseline's hardware](#method), otherwise idle. No run had a
violation, an error or an unenforced setting. Each figure is the worst run's. "Window p99" is the worst 5 s window's, for writes
and then lookups. The [rooflines](roofline.md) are computed: 57,800 operations/s per core with the disk caps, and
88,000 without. [journal/capacity.md](capacity.md) lists every run.

| `zone-loss.toml` | Operations/s per core | Share of the roofline | Runs | Writable | Window p99; the limit is 50 ms | Target |
|---|---|---|---|---|---|---|
| [Baseline](#zone-loss) | 13,100 | 23% | One per zone | 0.68 s | 46.3; 13.4 ms | Met |
| Unmodified | **36,000** | 62% | Three per zone | 0.67 s | 49.7; 18.2 ms | Met in all nine |
| | 40,000 | 69% | One per zone | 0.67 s | **92.7**; 45.3 ms. The other two had 54.0 and 55.8 ms | **Missed** in all three |
| Without disk caps | 42,000 | 48% | One | 0.68 s | 33.3; 18.3 ms | Met |
| | 46,000 | 52% | One | 0.68 s | **132**; **69** ms | Missed |
| With TLS | 35,000, the only rate tried | 61% | One | 0.65 s | 40.2; 19.6 ms | Met |

| Figure | Baseline | Target | Result | Runs | Status |
|---|---|---|---|---|---|
| `peak.toml`, p99 of writes; lookups | 12.2; 4.8 ms | Under 10; 5 ms | 10.8; 5.2 ms. The other two had at worst 10.1; 4.8 ms | Three | **Missed** |
| Three nodes of 1 core, `peak.toml` for 15 s | | | 96,000 operations/s per node, the highest rate tried | One | |
| Three nodes of 4 cores, the same | | 3.2 times 1 core | 230,000, at most 2.4 times; 256,000 misses | One each | **Missed** |

Limits of these figures:

- The margin at 36,000 is small. Writes have a p99 of 60 to 70 ms in the first second, when the disk caps begin during the flush
  of the preload. That second alone fails two of the runs at 40,000. The third failed after the fault, with lookups slow too.
- The machine's memory was touched once before the runs, because its host maps each page at first use. Without that, a single run at
  40,000 missed by far, with 92% success in its worst window. No lower rate was run that way.
- The virtual CPUs waited for the host for at most 0.3% of each zone-loss run. The worst `peak.toml` run had the longest wait, 0.4%.
- A run has one tier of merges. The second tier, which starts after about three minutes, lowers the disk's roofline to 43,900.
- The baseline was not run again in alternation. The runs on three nodes check one key in 256, and all others every key.

```sh
cargo build --release
run_workload() {
    sync
    sudo target/release/zonemeta-bench run "$@" --output-dir /var/tmp/run && scripts/summarize-run /var/tmp/run
}
# Touches 107 of the machine's 125 GiB.
for index in $(seq 28); do python3 -c 'import time; data = b"x" * (3900 << 20); time.sleep(4)' & done; wait
for index in $(seq 0 8); do
    run_workload workloads/zone-loss.toml --ops-per-node 36000 --fault-zone $((index % 3)) --seed $((9104 + index))
done
sed '/^disk_/d' workloads/zone-loss.toml >/var/tmp/uncapped.toml
run_workload /var/tmp/uncapped.toml --ops-per-node 42000 --seed 9301
target/release/zonemeta admin init --output-dir /var/tmp/credentials a=127.0.0.{1..3} b=127.0.1.{1..3} c=127.0.2.{1..3}
run_workload workloads/zone-loss.toml --ops-per-node 35000 --seed 9401 --credentials /var/tmp/credentials
run_workload workloads/peak.toml --seed 9201
run_workload workloads/peak.toml --nodes 3 --cores-per-node 4 --duration-s 15 --sample-keys 256 --ops-per-node 230000
```

### Sizing for 30 billion objects

For 1.5M writes/s and 4M lookups/s, with three replicas. The inputs are measured, and every total is extrapolated.

| Resource | Measured input | Extrapolated total | Per node of 600 |
|---|---|---|---|
| Disk space | 191 bytes per record | 17.2 TB, before free space, superseded rows and garbage rows | 29 GB |
| Memory for indexes and filters | 3 bytes per row | 270 GB | 450 MB |
| Disk writes | 9 MiB/s per node in [`large-data.toml`](#data-beyond-memory), log included | 5.7 GB/s | 9.4 MB/s |
| Device reads | 1 per uncached lookup | Up to 4M/s | Up to 6,700/s; 10,000/s after a zone loss |
| Cores, with cached data | 36,000 operations/s per core [through a zone loss](#capacity), on nodes of one core | 153, without margin. Nodes of 4 cores need about 38% more | 1 |

## Placement

Zone losses in the simulator, with the production node, controller and client code and skewed load
([method](../docs/design/placement.md#testing)). Each row is the worst of six failovers of one seed: each zone, with and without the
controller. Load is the busiest survivor's over the mean, 1 s after the loss.

| Nodes | Shards | Balanced by | All shards writable | Operations led | Work, with follower work | Orphaned shards on the top 5% |
|---|---|---|---|---|---|---|
| Target | | | 1 s | 1.15 | 1.15 | 7.5% |
| 120 | 2,031 | The controller, for 60 s | 0.58 s | 1.09 | 1.07 | 6.1% |
| 600 | 10,131 | The planner, before bootstrap | 0.58 s | **1.17** in one failover, at most 1.12 in the others | 1.10 | 6.0% |
| 1,000 | 16,887 | The planner, before bootstrap | 0.58 s | 1.12 | 1.10 | 6.0% |

```sh
cargo build --release -p zonemeta-simulator --example large_cluster
target/release/examples/large_cluster --nodes 120 --balancing-s 60
# This takes about 13 minutes and 21 GB.
target/release/examples/large_cluster --nodes 1000 --precompute --balancing-s 0
```

These are figures of commit `2db94b6`. At 600 and 1,000 nodes the planner had exact loads, and the controller made no change before
the first loss. The 1.17 is the fourth loss in a row, after the controller had moved leaders; alone, that loss gives 1.10. A zone that is
lost while the controller is still balancing can exceed the target: 1.17 at 60 nodes. Simulated syncs and CPUs do not
slow down under load.

One plan for 1,000 nodes and 100,000 shards, on one core of a busy AMD EPYC virtual machine. Each figure is the slowest of
five (`cargo run --release -p zonemeta-placement --example planning_time`); the target is 1 s.

| Nothing to do | Skewed load | 300 nodes added | 300 nodes decommissioning | Zone down |
|---|---|---|---|---|
| 0.17 s | 0.26 s | 0.34 s | 0.20 s | 0.24 s |

## Separate machines

Virtual machines with AMD EPYC cores, TLS, default settings and a round trip of 2 to 3 ms. Each machine's traffic passes through
user-space threads, which take up to two of its cores and limit its packet rate. Processors differ by up to a factor of 2, and some
machines lose much of their time to the host. The load comes from [many processes](../docs/development/benchmark.md#many-load-machines). A zone is
cut off without any packet to its peers or clients. "Writable" is the longest outage of a shard at the loss, which includes one
probe interval. No history had a violation. [journal/large-clusters.md](large-clusters.md) lists every run.

### 9 nodes

Commit `2d7df2b`, with one node per machine, pinned to one of its two cores; 54 clients, 10,000 objects per node and the workloads'
disk caps. A preloaded library adds the 300 ms to each sync of `retry-storm.toml`. The load is 1,500 operations/s per node; at 3,000,
write p99 is near 50 ms without any fault. Each figure is the worst of three runs, one per zone. Both targets are met.

| Workload | Writable; target | Success | Window p99 of writes; lookups | Elections without transfers |
|---|---|---|---|---|
| `zone-loss.toml` | 0.66 s; 1 s | 100% | 33 ms; 20 ms | |
| `retry-storm.toml`, from 50 s | 3.03 s; 4 s | 100% | 40 ms; 24 ms | 76 for 71 lost leaders, in a fourth run |

### 600 nodes

Commit `b523d2b`: 600 nodes with one worker each on 75 machines of 6 cores, with disks capped at 256 MiB/s and 24,000 IOPS per
machine. 60 clients on 60 more machines offer 1.02M operations/s of `large-cluster.toml` to about 10,000 shards, and one key in 4
is checked. A zone is cut off from 4.5 to 17.5 s of 34 s. This is one run, and its figures
lack one client, whose report was lost.

| Figure | Target | Result | Status |
|---|---|---|---|
| Writable, with probes 0.25 s apart | 2 s | 2.14 s | **Missed** |
| Success from 5 s after the loss until the return | 99.9% | 100%, with a window p99 of about 250 ms for writes | Met |
| Success from 5 s after the loss to the end | 99.9% | 98.2%; 91.3% in the worst second | **Missed** |

The failures began when the leaders returned. The thread of each client was three quarters busy on average, and a third of the
clients fell behind while they connected to 200 nodes. Clients now [reconnect beforehand](../docs/api/rust-client.md), which has not been measured
at this size. A higher rate was not tried: packets, not operations, limit these machines, and [writes were already being
spaced](congestion.md).

| Leaders per live node | Lowest | 5th percentile | Median | 95th percentile | Highest |
|---|---|---|---|---|---|
| Before the loss | 13 | 14 | 16 | 17 | 19 |
| Zone down | 15 | 20 | 25 | 29 | 35 |
| 14 s after its return | 10 | 13 | 17 | 20 | 23 |

```sh
zonemeta-bench load workloads/large-cluster.toml --nodes 600 --ops-per-node 1700 --clients-per-node 0.1 --objects-per-node 300 \
    --duration-s 34 --probe-interval-ms 250 --sample-keys 4 --process-count 60 --process-index $index --start-at $start \
    --endpoint $endpoints --credentials administrator --output-dir process-$index
```

### The whole peak

Each node is pinned to 4 of its machine's 7 or 8 cores, and its disk is capped at 128 MiB/s and 12,000 IOPS. Clients on 60 machines
offer 5.5M operations/s of `large-cluster.toml` for 40 s, and one key in 32 is checked. A zone is cut off at 15 s. Each row is one run.
**The peak does not pass on 240 cores.** 480 is the smallest size that had 99.9% success, and no size met the latency target.

| Server cores | Commit; clients | Success before the loss | From 5 s after it | Writable | p50 of writes; lookups |
|---|---|---|---|---|---|
| 240 ([timeline](zone-loss-240-cores.svg)) | `7f517b8`; 120 | 99.4% | 93.8% | 5.3 s | 103 ms; 51 ms |
| 360 | `7f517b8`; 120 | 99.93% | 99.7% | 1.9 s | 109 ms; 69 ms |
| 480 | `429f306`; 180 | 99.98% | 99.99% | 2.3 s | 90 ms; 54 ms |

The failures are mostly `retry_later` from workers that wait for their cores. In the first two rows a worker ran for about half of the
time; the machines' network threads shared its core, and the nodes with the most rejections lost one to two cores to the host. Some load
processes fell seconds behind in every run, so p99 measures them and not the cluster.

```sh
# --nodes only scales the load here. 180 clients are --clients-per-node 0.75.
zonemeta-bench load workloads/large-cluster.toml --nodes 240 --ops-per-node 22917 --clients-per-node 0.5 --duration-s 40 \
    --probe-interval-ms 200 --sample-keys 32 --process-count 60 --process-index $index --start-at $start \
    --endpoint $endpoints --credentials administrator --output-dir process-$index
```

## Splits, resizing and repair

Nine nodes of one core at 9,200 operations/s per node, with unmodified workloads. Each figure is the worst of three runs. No
operation failed, and no history had a violation. `zone-repair.toml` ran like [the fault workloads](#faults). `resize.toml` had
that whole machine, with all 18 disk images on its one disk. In both, one key in 4 was checked. The hot buckets and the 600
processes ran like `peak.toml` there, at commit `2be6cd3`.

| Workload | Figure | Target | Result | Status |
|---|---|---|---|---|
| `hot-bucket-random.toml` | Busiest node's request rate over the mean, from 60 s | 1.15 | 1.11; last above the target at 36 s | Met |
| `hot-bucket-users.toml` | The same | 1.15 | 1.09; last above it at 24 s | Met |
| `zone-repair.toml` | Every shard has a third copy | | 28 s after the repair delay | Met |
| | Window p99 of writes; lookups | 50 ms | 28 ms; 14 ms | Met |
| | Extra copies dropped | | 18 s after the zone's return. Each node leads 15 to 17 shards at the end | Met |
| `resize.toml` | 9 to 18 nodes; back to 9 | | 31 s; 29 s | Met |
| | Window p99 of writes; lookups | 50 ms | **194 ms; 189 ms**, 5 s after the nodes were added. The other runs had at most 47 ms; 42 ms | **Missed** in one run; the cause is unknown |
| `many-buckets.toml`, 20 s, 5 clients; one run on a busy machine | Server CPU per operation in the last 5 s | As with one bucket, 58.4 µs | 61.8 µs; 59.8 µs with 1,000 buckets | 6% more |

600 processes with 9,600 shards start in 16 s on 16 cores, and the run takes up to 27 GB. An idle node has 20 MiB, 21 threads and
60 descriptors (medians).

| 600 processes | Target | Result, in three runs | Status |
|---|---|---|---|
| Idle CPU of the median node; of the second busiest | 2% of a core | At most 1.49%; 1.55% | Met |
| Idle CPU of the busiest node, presumably the controller's leader | 2% of a core | 1.90%, 1.93% and **2.05%** | **Missed** in one run |
| One zone frozen at 1,200 operations/s: failed operations of 36,105 | Survived | 6, 0 and 61, and no violation | Met |
| Longest gap between a shard's acknowledged probes, which are 5 s apart | | 10.0 s, 6.4 s and 10.0 s | |

In those runs, slow operations began 1 to 2 s before the freeze, for an unknown reason. A single later run, of `429f306`, had none
before it and no failure, and its idle nodes used 0.69% of a core, or 0.94% at most.
The frozen zone includes the controller's leader. That node uses about a sixth of a core while all nodes report every second.

```sh
scripts/measure-many-nodes 600 /dev/shm/many-nodes --ops-per-node 2 --objects-per-node 10 --clients-per-node 0.005 \
    --probe-interval-ms 5000
```

## Interfaces

Callers in a closed loop for 2 s, against `zonemeta dev` with 3 nodes. A small record has 3 locations and 64 bytes of metadata, and a
large one 1,000 and 8,000. HTTP, gRPC and Python use one node, whose HTTP thread is a single core, and gRPC one connection. This is one
run of commit `429f306` on 16 cores of an AMD EPYC (family 26) virtual machine whose other cores were busy. The Python rows are from a
few minutes later, when the host was slow and the gRPC rows were 4 or more times worse. Latency is in ms.

| Interface | Record | Callers | Puts/s | p50; p99 | Gets/s | p50; p99 |
|---|---|---|---|---|---|---|
| Rust | Small | 1 | 1,973 | 0.5; 0.8 | 8,518 | 0.1; 0.3 |
| Rust | Small | 64 | 35,907 | 1.6; 5.5 | 80,847 | 0.8; 1.5 |
| Rust | Large | 1 | 1,286 | 0.6; 5.1 | 6,671 | 0.1; 0.6 |
| Rust | Large | 64 | 4,019 | 8.6; 195 | 23,737 | 2.4; 9.3 |
| HTTP | Small | 1 | 1,632 | 0.6; 0.9 | 5,630 | 0.2; 0.4 |
| HTTP | Small | 64 | 27,523 | 1.9; 6.2 | 40,987 | 1.5; 4.0 |
| HTTP | Large | 1 | 609 | 1.6; 3.5 | 1,505 | 0.6; 1.1 |
| HTTP | Large | 64 | 2,113 | 28; 74 | 5,675 | 11; 17 |
| gRPC | Small | 1 | 1,400 | 0.6; 1.8 | 3,638 | 0.3; 0.5 |
| gRPC | Small | 64 | 18,433 | 3.4; 7.6 | 23,292 | 2.5; 7.0 |
| gRPC | Large | 1 | 825 | 1.1; 2.8 | 1,895 | 0.4; 1.3 |
| gRPC | Large | 64 | 4,091 | 12; 111 | 9,658 | 6.1; 15 |
| Command line | Small | 1 | 164 | 4.1; 36 | 252 | 3.4; 14 |
| Command line | Small | 64 | 2,283 | 25; 102 | 3,490 | 18; 37 |
| Command line | Large | 1 | 195 | 5.1; 6.3 | 152 | 4.3; 25 |
| Command line | Large | 64 | 2,151 | 29; 60 | 2,854 | 21; 86 |
| Python | Small | 1 | 208 | 4.6; 9.1 | 518 | 1.8; 6.4 |
| Python, batches of 1,000 | Small | 1 | 20,242 | 46; 114 | 22,329 | 42; 80 |
| Python | Large | 1 | 132 | 7.3; 17 | 221 | 4.2; 16 |
| Python, batches of 32 | Large | 1 | 500 | 63; 126 | 524 | 57; 95 |

```sh
cargo build --release --bins --example measure_interfaces
target/release/examples/measure_interfaces target/release/zonemeta 127.0.0.1:7400 127.0.0.1:7401
python3 python/measure.py 127.0.0.1:7401    # with the client installed
```

### Export and import

`scripts/measure-backup DIRECTORY` imports 10M objects with three locations into 3 local nodes, exports them, restores the export in a
second cluster and exports that. Both exports equalled the input. This is one run on 12 cores of a busy machine, before rows were packed.

| Command | Time | Objects/s | Peak memory |
|---|---|---|---|
| Import of random keys; of the export | 326 s; 321 s | 31,000 | 80 MiB |
| Export, twice | 115 s; 108 s | 87,000 or more | 26 MiB |

Write capacity was not measured during that run. In three alternating runs of 400,000 objects, an import reached 50,000 to 54,000/s,
and pipelined puts of smaller records 69,000 to 76,000/s (`measure_object_model`). That is at least 66%, against a target of 50%.

## Comparison with etcd

`put-get.toml` gives both systems the same schedule of puts and linearizable gets, 18 clients, 9 server cores and one loop
device per process. etcd 3.4.23 from Debian has its defaults, apart from the size quota; puts go to the leader, and gets to
all members. Its answers are not checked. These are single 15 s runs on 14 cores of a busy machine, before rows were packed. Its disk
was shared, and etcd's latency varied by a factor of 2 to 4 between runs, so the table shows the better run of each rate.

| System | Operations/s | Put p50; p99 | Get p50; p99 | CPU per operation |
|---|---|---|---|---|
| etcd, one cluster of 3 members with 3 cores | 4,500 | 9 ms; 55 ms | 17 ms; 82 ms | 967 µs |
| | 9,000 | 62 ms; 223 ms | 117 ms; 420 ms | 715 µs |
| | 18,000 | 93% fail | | |
| etcd, 3 hash-sharded clusters of 3 members with 1 core | 3,600 | 4 ms; 32 ms | 4 ms; 45 ms | 1,108 µs |
| | 7,200 | 13 ms; 88 ms | 21 ms; 111 ms | 645 µs |
| | 18,000 | 158 ms; 326 ms | 225 ms; 516 ms | 289 µs |
| zonemeta, 9 nodes with 1 core | 7,200 | 3 ms; 26 ms | 1 ms; 7 ms | 318 µs |
| | 180,000 | 11 ms; 33 ms | 4 ms; 20 ms | 32 µs |

At 270,000 operations/s the generator's 5 cores fell behind, so zonemeta's limit is not measured here.

```sh
sudo apt-get install -y etcd-server
cargo build --release --bins --example measure_etcd
sudo target/release/examples/measure_etcd run workloads/put-get.toml --cluster-count 3 --ops-per-node 800 --output-dir /var/tmp/etcd
sudo target/release/zonemeta-bench run workloads/put-get.toml --ops-per-node 800 --output-dir /var/tmp/put-get
```

## Baseline

Later versions are measured against the baseline, commit `ed0eb65f56a912ae48d973e73774515c92178fab` (tag
`baseline`). All figures below are the baseline's, with 9 nodes of one core each.

| Figure | Result | Runs |
|---|---|---|
| Zone-loss capacity | 13,100 operations/s per core, 117,900 in total; 14,700 misses the target | One per fault zone; one at 14,700 |
| Time until every shard is writable after a zone loss | At worst 0.59 s at 9,200 operations/s per node, and 0.68 s at capacity | Three each |
| p99 at 9,200 operations/s per node, without faults | At worst 12.2 ms for writes and 4.8 ms for lookups | Three |
| Power loss in all zones | No acknowledged write lost; every shard writable 2.6 s after power returns | Single run |

No run had a violation, an error or an unenforced setting. [journal/baseline.md](baseline.md) lists
every run.

### Method

The machine is an otherwise idle virtual machine with 32 AMD EPYC cores (family 25, model 1), 125 GiB of memory
and one virtual disk, running Linux 6.18 with cgroup v1. The compiler is Rust 1.95.0. The host has other tenants.

[`zonemeta-bench`](../docs/development/benchmark.md) runs as root with unmodified workload files. Each node has its own core and loop
device, and the generator has the other 23 cores. The round trip between zones is an injected 2 ms. `zone-loss.toml`
limits each disk to 32 MiB/s and 3,000 IOPS. Every run starts a new cluster with 900,000 objects.

The generator is that of commit `e79240955b437a1fc17d57cc57c0f6cd0bdd9ed8`, which has the baseline's client and
checker and also pins its threads to cores. Latency includes the generator's schedule lag, whose p99 was at most
1.4 ms.

```sh
sudo apt-get update
sudo apt-get install -y clang libclang-dev nftables iproute2 e2fsprogs
git worktree add --detach ../baseline ed0eb65f56a912ae48d973e73774515c92178fab
git worktree add --detach ../generator e79240955b437a1fc17d57cc57c0f6cd0bdd9ed8
(cd ../baseline && cargo build --release -p zonemeta-cli -p zonemeta-bench)
(cd ../generator && cargo build --release -p zonemeta-cli -p zonemeta-bench)

run_workload() {
    sudo ../generator/target/release/zonemeta-bench run "../baseline/workloads/$1.toml" "${@:2}" \
        --server-program "$PWD/../baseline/target/release/zonemeta" --output-dir /var/tmp/zonemeta-run
}
for zone in 0 1 2; do
    run_workload peak
    run_workload zone-loss --fault-zone $zone
    run_workload zone-loss --fault-zone $zone --ops-per-node 13100
done
run_workload zone-loss --fault-zone 0 --ops-per-node 14700
run_workload power-loss
```

A run takes 60 to 80 s and replaces the previous `report.json`.

### Without faults

`peak.toml`: 82,800 operations/s for 60 s. In three runs, every operation succeeded.

| Figure | Median run | Worst run |
|---|---|---|
| Write p50; p99 | 6.9 ms; 11.3 ms | 7.2 ms; 12.2 ms |
| Lookup p50; p99 | 2.6 ms; 4.6 ms | 2.6 ms; 4.8 ms |
| Listing p50; p99 | 5.0 ms; 8.8 ms | 5.1 ms; 10.2 ms |
| p99 of the worst 5 s window: write; lookup | 12.4 ms; 5.5 ms | 16.5 ms; 6.1 ms |
| Server CPU per operation | 105 µs | 106 µs |
| Elections | 28 | 39 |
| Largest resident set | 232 MiB | 253 MiB |

### Zone loss

`zone-loss.toml`: one zone loses power at 20 s of 62 s and stays down. Capacity is the highest rate that meets
[the target](../docs/development/benchmark.md#the-target) for each fault zone, found by bisection in steps of 12%. Each row is a single
run, in which every operation succeeded. "Worst window" covers the 5 s windows that the target applies to, so it
excludes the 2 s after the fault. Latencies are in ms.

| Operations/s per node | Fault zone | All shards writable | Write p50; p99 | Lookup p50; p99 | Worst window p99: write; lookup | Target |
|---|---|---|---|---|---|---|
| 9,200 | 0 | 0.56 s | 8.1; 18.7 | 2.6; 5.8 | 20.5; 6.4 | Met |
| 9,200 | 1 | 0.59 s | 7.1; 14.8 | 2.5; 4.8 | 15.9; 5.4 | Met |
| 9,200 | 2 | 0.53 s | 7.4; 15.4 | 2.6; 5.0 | 16.5; 5.4 | Met |
| 11,700 | 0 | 0.61 s | 10.7; 24.1 | 2.8; 6.8 | 26.5; 7.9 | Met |
| 13,100 | 0 | 0.65 s | 12.6; 28.5 | 3.0; 8.4 | 33.8; 10.4 | Met |
| 13,100 | 1 | 0.63 s | 13.6; 38.1 | 3.1; 11.2 | 46.3; 13.4 | Met |
| 13,100 | 2 | 0.68 s | 12.6; 27.4 | 3.0; 8.0 | 29.6; 8.6 | Met |
| 14,700 | 0 | 0.65 s | 17.4; 47.4 | 3.7; 14.5 | 55.8; 16.4 | Missed |

With the baseline's own generator, a single run at 9,200 also met the target: 0.63 s, and 28.7 ms for writes in the
worst window. In that run and those from 11,700 up, write p99 in the window from 17 to 22 s, which contains the fault,
was 390 to 460 ms.

### Power loss

`power-loss.toml`, a single run: all zones lose power at 15 s and return at 20 s. Every shard was writable 2.6 s
later. Of 3,726,684 operations, 383,305 timed out and 57,205 ended with `retry_later`. All 1,648,037 keys were read
back without a violation, and the replicas of all 145 shards, including the controller, were equal.

### Limits of these figures

- Capacity is the total rate divided by all 9 server cores, although 3 of them stop at the fault.
- The worst window at 13,100 is within 8% of the latency limit, so a repeat may miss it.
- The baseline keeps its core busy at every measured rate, so CPU per operation falls with load: 82 µs at 9,200 and
  52 µs at 14,700. It does not predict capacity.
- All nodes share one kernel and one disk, and use loopback. A node's CPU time excludes kernel threads; see
  [what escapes the testbed](../docs/development/testbed.md#what-escapes).
