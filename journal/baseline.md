# Measuring the baseline

## Problem

Later versions need a fixed reference, `ed0eb65`. The development machine could not give one: with a load average
above 100, the generator ran seconds behind its schedule, and one `power-loss.toml` run needed 15.4 s to recover.
The runs below used idle machines; [docs/performance.md](../docs/performance.md) has the hardware and commands. The
comparison and the capacity search ran on two virtual machines of the same type.

## Which generator

The baseline's generator does not pin its threads, and on the development machine the kernel packed them onto one
core. `e792409` pins them, and its client, protocol, transport, checker and testbed crates equal the baseline's. We
used its generator for both servers, so that only the server differs. One control run with the baseline's own
generator had the same schedule lag (p99 0.94 ms), so pinning made no visible difference on an idle machine.

## Baseline against `e792409`

`e792409` adds batching under load (`d8551f2`), the election of preferred leaders at a cold start (`5f54d98`) and
fixes. The runs do not separate these changes. The commits alternated, without warm-up, at 9,200 operations/s per
node. No run had a violation, an error, an inconclusive key or an unenforced setting.

Latencies are in ms. "Window" is the worst p99 among the windows that the target applies to. "Flushes" are those of
the node with the most write requests. In `peak.toml` and `zone-loss.toml`, every operation succeeded and every run
met the target.

| Workload | Commit | Writable, s | Write p50; p99 | Lookup p50; p99 | Window: write; lookup | CPU, µs/op | Elections | RSS, MiB | Flushes | Lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| peak, run 1 | baseline | | 6.9; 11.3 | 2.6; 4.6 | 12.4; 5.5 | 105.4 | 28 | 253 | 58,289 | 0.91 |
| peak, run 2 | baseline | | 6.4; 10.0 | 2.5; 4.0 | 10.5; 4.5 | 102.9 | 13 | 227 | 73,050 | 0.93 |
| peak, run 3 | baseline | | 7.2; 12.2 | 2.6; 4.8 | 16.5; 6.1 | 105.8 | 39 | 232 | 57,772 | 0.92 |
| peak, run 1 | `e792409` | | 9.0; 12.6 | 2.5; 4.1 | 14.1; 4.7 | 95.9 | 0 | 235 | 29,274 | 0.97 |
| peak, run 2 | `e792409` | | 9.0; 12.4 | 2.4; 4.0 | 12.9; 4.5 | 96.1 | 0 | 238 | 29,415 | 0.97 |
| peak, run 3 | `e792409` | | 9.0; 12.4 | 2.4; 4.0 | 13.6; 4.8 | 96.1 | 0 | 237 | 29,466 | 0.97 |
| zone-loss, zone 0 | baseline | 0.56 | 8.1; 18.7 | 2.6; 5.8 | 20.5; 6.4 | 81.9 | 74 | 426 | 53,625 | 0.93 |
| zone-loss, zone 1 | baseline | 0.59 | 7.1; 14.8 | 2.5; 4.8 | 15.9; 5.4 | 80.8 | 83 | 431 | 61,483 | 0.95 |
| zone-loss, zone 2 | baseline | 0.53 | 7.4; 15.4 | 2.6; 5.0 | 16.5; 5.4 | 81.2 | 85 | 451 | 63,760 | 0.94 |
| zone-loss, zone 0 | `e792409` | 0.60 | 9.9; 19.7 | 2.5; 5.2 | 22.5; 6.3 | 77.0 | 49 | 454 | 28,250 | 0.97 |
| zone-loss, zone 1 | `e792409` | 0.58 | 9.3; 15.9 | 2.4; 4.4 | 16.6; 4.7 | 74.7 | 48 | 436 | 29,480 | 0.99 |
| zone-loss, zone 2 | `e792409` | 0.61 | 9.7; 17.8 | 2.5; 4.7 | 19.3; 5.2 | 76.7 | 48 | 449 | 29,146 | 0.97 |

`e792409` halves the flushes, uses 6 to 9% less CPU (medians) and has no elections without a fault. It costs 2 ms of
median write latency. The failover ranges overlap, and the probe interval is 0.1 s. Its capacity was not measured.

`power-loss.toml` ran once per commit. Both read back 1,648,037 keys and found the replicas of 145 shards equal. Both
miss the zone-loss target, as they must with all nodes down for 5 s.

| Commit | Writable after power returns | Timed out | `retry_later` | CPU, µs/op | Elections | RSS, MiB | Lag p99 |
|---|---|---|---|---|---|---|---|
| baseline | 2.60 s | 383,305 | 57,205 | 103.6 | 200 | 571 | 1.30 |
| `e792409` | 3.02 s | 380,886 | 56,273 | 98.1 | 193 | 521 | 1.35 |

In both, the window from 10 to 15 s or an earlier one has a success ratio of 0.9981. We assume that these are the
operations in flight at the fault, and did not check.

## Capacity search

We bisected `zone-loss.toml` on fault zone 0 over rates 12% apart, from 9,200 to 23,200, and then ran the other zones
at the highest passing rate. That took five trials. The table is in the order of execution; the last row is the control
run with the baseline's own generator. Every operation succeeded, and no run had a violation, an error or an unenforced
setting. The disk columns are those of the node with the most write requests, over 62 s.

| Rate | Zone | Target | Writable, s | Window write p99: before; after the fault | CPU, µs/op | Busiest node's CPU, s | Elections | RSS, MiB | Flushes | Written, MiB | Lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 14,700 | 0 | Missed in 8 windows | 0.65 | 42.5; 55.8 | 52.3 | 61.7 | 66 | 741 | 21,835 | 683 | 0.80 |
| 11,700 | 0 | Met | 0.61 | 14.1; 26.5 | 65.4 | 61.4 | 57 | 496 | 34,394 | 616 | 0.80 |
| 13,100 | 0 | Met | 0.65 | 18.4; 33.8 | 58.6 | 61.5 | 67 | 586 | 26,570 | 605 | 0.76 |
| 13,100 | 1 | Met | 0.63 | 32.6; 46.3 | 58.6 | 61.5 | 58 | 552 | 25,953 | 556 | 0.78 |
| 13,100 | 2 | Met | 0.68 | 17.8; 29.6 | 58.6 | 61.5 | 58 | 582 | 28,899 | 591 | 0.76 |
| 9,200 | 0 | Met | 0.63 | 12.8; 28.7 | 81.9 | 61.0 | 74 | 426 | 49,474 | 609 | 0.94 |

The baseline's capacity is 13,100 operations/s per core. The miss at 14,700 is narrow and a single run, and the worst
window at 13,100 varied from 30 to 46 ms, so a gain of less than one step (12%) over this figure is within the noise.

## Wrong guess

We expected a capacity below 9,200, because the baseline has no deliberate batching and would exceed 3,000 IOPS. It
batches anyway: the core is 98 to 99% busy at every rate, and a higher rate only makes each round larger. Flushes fall
from 800–1,030 per second at 9,200 to 350 at 14,700, with 11 MiB/s written of the permitted 32. The rate that fails is
short of CPU, not of disk.

For the same reason, CPU per operation at a fixed rate mostly restates that rate. Compare versions by capacity.
