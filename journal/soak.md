# Long runs on real processes

## Random faults, 30 minutes, 9 nodes

| Commit | Where | Faults | Events | Result |
|---|---|---|---|---|
| `d8551f2` | One machine | 169 | 14.9 million | No violation; 1,150,786 keys read back; replicas equal |
| `d8551f2` | Nine machines, TLS | About 110 | 8.0 million | **Broke** before the read-back; no violation in the history |
| `cdc649e` | One machine | 185 | 14.8 million | No violation; 1,152,730 keys read back; replicas equal |
| `cdc649e` | Nine machines, TLS | 113 | 8.8 million | No violation; 584,625 keys read back; replicas equal |
| `303a66d` | One machine, disks in memory | 185 | 15.1 million | No violation; 1,152,754 keys read back; replicas equal |
| `2db94b6` | Nine machines, TLS | 115, and clock steps | 7.0 million | No violation; 597,366 keys read back; replicas equal. The promise check beside it found **slow rebuilds** |
| `3d5957b` | One machine, 5 reserved cores | 188 | 14.7 million | No violation; 1,152,732 keys read back; replicas equal |
| `a138385` | Nine machines, TLS | 106 | 6.9 million | No violation; 597,006 keys read back; replicas equal. The promise check beside it met a [**stuck rebuild**](#second-failures-on-separate-machines) |

The broken run ended with "shard 0 has no leader after 120s", which looked like a failed recovery. Eight nodes had never been started after a power loss in all zones: their logs had no start line. The restart script ran 0.4 s after the kill ended, and skipped a node whose process name it still found, probably as a zombie. Once started by hand, they led all 144 shards within 6 s. The script now ignores zombies and checks twice, and the run was repeated in full.

The run of `303a66d` was the first with the new engine. No node logged a warning or an error. The longest outage of a shard, 22.6 s, began with a power loss of two zones that lasted 19.2 s. The run shared its 11 cores with builds and tests, and says nothing about latency: from 920 to 1,340 s the generator was up to 41 s behind its schedule, and operations failed in seconds without a fault. No generator thread used more than 22% of a core, so the likely cause is contention for the cores; that was not confirmed.

## Second failures on separate machines

The run of `a138385` had nine virtual machines of 4 cores, about 53% busy at the median. One more machine ran the
[promise check](promise-check.md#the-fifth-check) and its proxy, and another `zonemeta-bench load workloads/soak.toml --seed 52
--bucket-prefix bench- --ops-per-node 300 --duration-s 1840 --probe-interval-ms 500`. Without the prefix, both use a bucket `contended-1`.

| Count | Faults, in random order and 3 to 11 s apart |
|--:|---|
| 28 | Power losses of a node, a zone or all nodes |
| 23 | Full, partial and one-way partitions |
| 24 | Pauses, five of them to copy disks, and two restarts |
| 7 | Four wiped and three restored disks |
| 4 | Disks filled to 100 MiB, or completely |
| 5 | Packet loss: 10 or 20% in a zone, or 2% everywhere with duplication and reordering |
| 5 | Caps of 2 or 5 Mbit/s on a zone's nodes, or between two zones |
| 6 | Steps of one zone's clocks, from −3 to +26 hours |
| 4 | Zone outages of 80 to 132 s with a scripted sequence: two of the above hit survivors, from 32 s on. The zone returned twice with old disks and once with empty ones |

A wipe or a restore was skipped unless the running nodes of the other zones were ready. That happened once, to the fourth zone's return. A power loss
undid the unsynced deletion of one filler file, so that disk was full for 47 s instead of 10.

| Check | Result |
|---|---|
| 3,355,586 calls of the promise check, and 132 TLS and role assertions | No wrong answer, lost write or unanswered call |
| 277 probe keys, for 346 shards at the end | 35 went 10 to 16.9 s without a write in one outage. Otherwise at most 8.3 s, under 2 Mbit/s between two zones |
| Exempt time | 101 s: full disks, and power losses of all nodes |
| Readiness after a fault | 64 s for the stuck rebuild, and otherwise at most 16 s, with up to 1.1 GB per node |
| The benchmark's operations | 0.4% timed out |

In that outage, zone b was down and node 9 was wiped. Its [rebuild was stuck](promise-check.md#findings-of-the-fifth-check) when node 2 lost power 28 s later, for 13 s.
The checker allowed no wait, because node 9 had been listed as a voter of no shard. That is stricter than the promise, which requires a finished repair, and was left so.

On `df07d11`, the same sequence on a new cluster, followed by the zone's return with empty disks, had no violation in 171,022 calls. The wiped node was ready after 2.3 s, no
probe key waited over 2.8 s, and none of the benchmark's 229,399 operations failed.

## Slow rebuilds on separate machines

The run of `2db94b6` had nine virtual machines of 2 cores, 70 to 85% busy at the median, under `soak.toml` at 300 operations/s per node and the [promise check](promise-check.md#separate-machines) together. Faults came one at a time, about 6 s apart. Each node ended with 0.5 to 0.9 GB of data. No node exited by itself or logged an error, and 1.9% of the benchmark's operations timed out.

After 13 of the wipes the node was ready within 106 s, the early ones within seconds. The last two took 213 s and 144 s. Their rebuilds met further faults, among them power losses of their own zone and of all nodes, and ended 49 s after the last one and 6 s after the load. Each node logged one period of repair of over 60 s at the end.

The cause is not established. The promise check overwrites large records in four stripes and never acknowledges their garbage, so a few shards probably held hundreds of megabytes. An interrupted snapshot starts over (`end_snapshot` drops the sender and its position), so such a shard cannot finish between faults. Repair that is paced too low under CPU load would look the same. Neither shard sizes nor transfer rates were recorded.

A slow rebuild costs availability. The longest outage of a shard, 15.5 s, began when one zone lost power for 13 s, 5 s after a wipe in another, which is outside assumption F of the guarantees.

## Ten minutes of peak load: compaction falls behind

One run of `peak.toml --duration-s 600` at `4c36178`, on a machine whose other cores and disk were saturated by other work. All 124 elections were transfers, so none came from a timeout, and 62.5 million events had no violation.

It did not hold the load. Write p99 was 70 to 200 ms from the first minute. From about 350 s, up to 5,000 operations per second got `retry_later`, 279,011 in all, and one shard acknowledged no probe for 8.5 s. The workers used nearly their whole cores, so the likely cause is that compaction got too little CPU and write pressure rose. That was not confirmed, and the run must be repeated on an idle machine. The transfers suggest that an overloaded worker is taken for a slow disk, because sync latency is measured at the worker.

## A zone cut off on separate machines

One run at `4c36178`: nine 1-core virtual machines with TLS, disks capped at 32 MiB/s and 3,000 IOPS, and the mix of `zone-loss.toml` at 1,000 operations/s per node with 20,000 objects each. One zone was cut off silently.

No operation failed, and the longest write outage of a shard was at most 0.96 s. Write p99 was about 65 ms before the fault and 60 to 150 ms after it, which misses the 50 ms target. These machines spend over 100 µs on each message, and were 95% busy even at 300 operations/s per node. A 1 ms frame interval sends too many messages for them.

## Ten minutes of peak load on the tiered engine

One run of `f19cdcc` (`peak.toml --duration-s 600 --seed 11 --sample-keys 16`) on 14 cores that simulator runs and builds also used, at a load average of 70 to 150. It had no election apart from 14 transfers, no violation, and at most 614 MiB resident. For 290 s every sampled second succeeded fully. From then on all three operation types had the same latency of seconds, which is the generator's lag; its p99 reached 60 s. 236,475 operations failed (0.5%), mostly in the last minute, and one shard was unwritable for 3.0 s. The run cannot tell whether the nodes would have held the load. It needs repeating on an idle machine.

## Commands and faults of the last two runs before 0.1.0

Faults overlap or hit all zones at times, so 2 to 6% of operations timed out.

| Setup | Faults | Events checked |
|---|---|---|
| One busy machine, commit `303a66d`: `zonemeta-bench run workloads/soak.toml --seed 7 --random-faults 8` | 41 power losses, 25 wipes, 33 restarts, 32 pauses, 28 partitions, 26 slow disks | 15.1 million |
| Nine virtual machines with mutual TLS, commit `2db94b6`: `zonemeta-bench load workloads/soak.toml --seed 42 --ops-per-node 300 --duration-s 1840 --probe-interval-ms 500` from another | Applied from outside: 46 power losses of a node, a zone or all nodes; 34 full, partial and one-way partitions; 20 pauses; 15 wipes; and steps of one zone's clocks from −3 to +26 hours | 7.0 million |
