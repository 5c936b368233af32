# Stale reads after a pause that stopped the clocks

Found by an independent model-run fault test. A leader was paused for a second with its clocks stopped, as hypervisors
do. It then answered `no_such_key` for puts that its successor had acknowledged.

## Cause and fix

A lease alone confirmed an answer, and by the stopped clock the lease was still valid. The guarantees assumed that away,
and the simulator's pauses never stopped a clock.

Every answer now follows a round or a commit that began after its request arrived. The rounds existed for slow networks,
where each write also had one. A write's own commit now confirms it, and only an answer without a commit waits for a round.
Leases remain for what may be wrong at no risk: ignoring candidates, and `is_serving`.

Tests: `refuse_every_object_request_after_pause_with_stopped_clocks`, `refuse_catalog_read_after_pause_with_stopped_clocks`
and `reject_repeated_write_whose_round_fails_during_lease` failed before. The simulator now stops clocks, and finds the old
rule (`read-under-lease`) in 31 seeds.

## Other places

These arguments come from reading the code. 2,000 seeds passed with 4,159 faults that stop clocks.

| Place | Result |
|---|---|
| Joint configurations, tails | A round needs a quorum of each half, which meets every election's. A voter raises its term before it votes, with or without rows |
| Standbys | They answer only after their survey. An absent candidate needs both, so one that was rolled back cannot hide its election |
| Transfers, splits | An ordered transfer fails all rounds. The range and a proposed split are checked again after the round |
| The read pool | A job starts after the round, and its result is dropped with the term |
| Support, the wait at a start | They now only prevent needless elections |
| Suspensions, surveys | Timers decide when to ask and to suspend. The proofs are nonces and durable verdicts |
| Outcome expiry | A stopped clock retains outcomes longer. An expiry is committed before it is reported |
| Client caches | None expires by time. `no_such_bucket` needs a confirmed read of the catalog |
| Garbage's grace period | A stopped clock lengthens it. A running one [could use it up](grace-period-during-outage.md) |
| The fence after `admin recover` | It measured absence with this clock. Rounds do not help, because two former voters confirm each other |

## Cost

A lookup takes a round trip between zones. An outcome lookup that fences, a garbage acknowledgement and a bucket's change take two.
No format changed. Three alternating runs of `a15339d` and `7ecefc1`, which has other fixes too, on 32 AMD EPYC cores, with three
workloads at a time on separate cores. The host starved the first run of `a15339d`, which is left out. No history had a violation.

| Workload | Figure | Before | After | Header |
|---|---|---|---|---|
| `zone-loss.toml` | Lookup p50; p99 | 2.7; 6 ms | 6 to 7; 12 to 14 ms | Met |
| | Write p99; CPU per operation | 12 to 14 ms; 63 µs | 11 to 14 ms; 65 to 66 µs | |
| `retry-storm.toml` | Lookup p99 from 50 s | 11 ms | 18 to 19 ms | Met |
| `long-round-trip.toml` | Success; p99 | 100%; 1.2 s | The same | Met |
| `congestion.toml` | Success | 100% | 98.6 to 98.7% | **Missed: 99%** |
| | Lookup p50; write p50 | 5; 27 ms | 222 to 225; 224 to 227 ms | |

Three alternating runs of `a15339d` and `14c4605`, each alone on the machine, with `--probe-interval-ms 1000`, had no violation either:

| Workload | Figure | Before | After | Header |
|---|---|---|---|---|
| `long-round-trip.toml` | Success | 100% | 100% | Met |
| | Worst window's p99 | 1.2 s | 2.2 to 7.5 s in the first window. A separate run was at 1.2 s from the third second on. The delay was not traced | |
| `congestion.toml` | Success | 100% | 97.6 to 98.0% | **Missed: 99%** |
| `congestion-immediate.toml` | Fewest successes in a second of the overload | 0 | 6,500 to 10,000 | |
| | Failed operations | 94% | 4.2 to 8.8% | **Missed: 1%** |
| | p99 under 50 ms after the overload | Not within 15 s | After 7 to 8 s | **Missed: 5 s** |

Near capacity the cost is higher. These are three alternating runs each of `zone-loss.toml --seed 970 --sample-keys 16`, alone on the machine:

| Operations/s per core | Commit | Worst write p99 | Worst lookup p99 | Lowest success in a window |
|---|---|---|---|---|
| 33,000 | `a15339d` | 29, 32 and 52 ms | 20 to 29 ms | 100% |
| | `8692df4` | 35, 42 and 86 ms | 32 to 81 ms | 98.7 to 100% |
| 40,000 | `a15339d` | 34, 37 and 40 ms | 21 to 23 ms | 99.98 to 100% |
| | `f6efe23` | 64, 114 and 424 ms | 60 to 219 ms | 98.0 to 99.95% |
| 40,000, on a host that withheld up to 248 processor seconds per run | `d390605`, this fix alone | 60, 66 and 113 ms | 47 to 94 ms | 99.4 to 100% |
| | `d17ab71` | 45 and 78 ms; over 1% failed in the third | From 41 ms | 96.3 to 99.98% |

The processor time per operation is the same, 17 µs at 40,000. The last two rows were meant to tell this fix's share from that of the later ones, but the host's noise
hides the difference. The later commit transferred 14 to 17 leaders per run against 3 to 7, which was not measured further. The rules for shedding leaders
are the same in both commits, and transfer a sixteenth for each 0.5 s of overload at one survivor, so the count probably follows from the higher latencies.

## Why congestion costs more

The first guess was that the client's window took the round for a queue. It does not: it subtracts the node's service time. A packet
capture showed one pure TCP acknowledgement from the node for each request. Linux sends it when an answer takes over 40 ms, which a
round over a congested path always does. A request then costs four packets instead of three, which sustains the queue. The burst needs
10,300 packets/s of 12,000, and heartbeats took 1,050, peer frames about 1,000 and the probes about 600.

| Change, one run each on a busy machine | Success |
|---|---|
| None | 94.6%; 91% in the burst |
| Frames up to 200 ms apart behind a shared queue | 97.1% |
| Also heartbeats up to 120 ms apart | 99.4%, which the runs above did not repeat |

Both are kept. They delay commits and the detection of loss while all of a node's links queue, also for minutes after all routes have become longer.
Answering within 40 ms was not tried: by estimate, it needs an almost empty queue at 99% utilization.

At `7ecefc1` both rules applied only while every node queued. `keep_serving_when_machines_run_out_of_packets`, in which single machines
saturate, then fell to 89.8% against its limit of 90%, and five seeds of that run gave 68 to 93%. Applied to any node whose own links
all queue, the rules give 94 to 97%; the heartbeats alone give 93 to 98%. Shorter-lived reports of congestion gave 70%.

Later attempts on `congestion.toml`, whose burst fills the link, so that the windows reject the excess:

| Frames while both nodes queue | Success |
|---|---|
| Unchanged | 98.7% |
| Three times the delay | 99.0% |
| 200 ms from a delay of 50 ms; of 40 ms | 98.9, 99.2 and 99.3%; 99.0, 99.2 and 99.2%, the first just below the target |

None was kept. They miss the target in a third of the runs, and would delay every answer by up to 0.4 s after routes have become 40 ms longer.
`test_congestion_fails_under_one_percent` is the expected failure.

## Near the release

Three alternating runs against `a15339d`, alone on the machine:

| Workload | `a15339d` | Later commit |
|---|---|---|
| `zone-loss.toml` at 33,000 per core, p99 of writes; lookups | 54 to 72; 18 to 39 ms, while its CPUs waited longer for the host | `2e8bebc`: 44 to 57; 40 to 56 ms. An earlier series at `742b7f6` had 33 to 57; at most 55 ms |
| The same, over the whole run, with the failover | 23 to 43; 17 to 25 ms | `36296d6`: 36 to 39; 34 to 36 ms |
| `congestion-immediate.toml`, failed operations | 94% | `0d80966`: 4.0 to 6.2%. `36296d6`: 4.1 to 5.5% |
| The same, fewest successes in a second of the overload | 0 | `0d80966`, by start time: 5,916 to 8,911, each in its first second. `36296d6`, by completion time: 1,195 to 1,233 |
