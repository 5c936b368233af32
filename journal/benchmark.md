# The load generator

## Problem

The goal is 40,000 operations/s on each of 9 server cores, so the generator must offer well over 360,000 operations/s from 54 independent clients, open loop, and record all of them. Latency counts from scheduled time, so any delay of the generator's own is charged to the servers.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Threads | One single-threaded runtime per worker, with its clients, completions and history file | A task per operation on a shared runtime: an allocation and cross-thread wakeups per operation. Not built |
| Keys | A function of seed, group and object index. Candidates are one index range, because creation appends and expiry takes the oldest | A key table: memory grows with the run, and workers would share it |
| Schedule | Every worker computes the whole sequence and keeps its clients' operations | One thread that feeds the workers: a slow worker would block the others' bounded queues. Not built |
| Timer | Tokio's 1 ms timer; a completion also wakes the worker | A timerfd per operation: a system call each, to remove a median lag of 0.2 to 0.8 ms |
| Percentiles | HDR histograms with 2 digits per second, group and operation; failures are a count above all values | Keeping every latency: 8 bytes per operation |
| Probes | Their own thread and clients, spread over the 100 ms interval | Sharing the load's clients: their queues would count as failover time |
| Unknown writes | Looked up after the schedule; only the 1-in-256 sample at once | Looking all of them up at once adds load exactly when the cluster is overloaded |
| Read-back | With the lost zone still down, unless a shard has no quorum | Always restarting it: its disks would hide a write that only it had |
| Random wipes | Drawn from the seed, and skipped at run time until the previous wiped node votes again | A fixed gap between wipes guarantees nothing while other faults delay the repair |

## Measurements

No real cluster reaches these rates, so the servers were replaced by a temporary in-memory responder without replication (`--server-program`), 9 processes on one core each. The workload is `peak.toml` with 20,000 objects per node. The generator had 18 threads on the other 23 cores of a 32-core AMD EPYC virtual machine, **while about 9 threads of other work were runnable**. Each row is one 5 s run; every operation succeeded.

| Operations/s | Generator cores | µs per operation | Schedule lag p50 | p99 | Lookup p99 |
|---|---|---|---|---|---|
| 83,000 | 5.7 | 69 | 0.3 ms | 1.2 ms | 4.4 ms |
| 360,000 | 12.8, 13.3, 12.9 | 36 | 0.2 ms | 2.7, 3.5, 3.3 ms | 11, 12, 12 ms |
| 540,000 | 14.6, 14.4, 14.3 | 27 | 0.3 ms | 9.9, 10.5, 8.6 ms | 30, 31, 27 ms |
| 720,000 | 14.8 | 21 | 0.7 ms | 206 ms | 220 ms |

The cost per operation falls with the rate, because 54 clients have 486 connections: at 540,000 operations/s each carries about one request per millisecond, so most requests pay for their own system calls and wakeups. The kernel took 38% of the generator's CPU at that rate. With 18 clients on 2 cores, the generator sustained 135,000 operations/s, under 15 µs each. Utilization is therefore a poor sign of saturation; schedule lag is the one to read.

The history took 96 bytes per event, listings included. Checking 5.1 million events took 2.7 s.

## A wrong guess

Computing the whole schedule in each of 18 workers was expected to cost about one core at 500,000 operations/s. A profile showed 10% of 17.6 cores in `pow` and the schedule, mostly Zipf sampling for operations that the worker then discarded. Now the shared sequence fixes only the range of candidates, and the owner samples the object from the operation's own seed. In three alternating 3 s runs at 540,000 operations/s, the generator went from 17.1, 15.6 and 17.0 cores to 14.5, 14.5 and 15.2. Schedule lag did not improve measurably: other work on the machine dominated it (p99 of 22 to 43 ms in both versions).
