# The cost of the outage and resource fixes

This compares `45d4df1f` with `20e20d13`, 48 commits later. **The runs show no cost in CPU per operation**: the medians are 80.8 and 80.7 µs.
They neither show nor exclude a change in tail latency, because the host was contended in three of the six. No run had a violation, an error or an unenforced limit, or missed the check of merges or of repair.

The machine type, the commands and the definitions are those of [the previous comparison](cost-of-link-and-election-fixes.md#method), for `production.toml --tls` at 9,200 operations/s per core only.
Steal time here covers the 150 s of the schedule. **\* marks a contended host.**

| Round | Commit | Steal time, s | Unsuccessful of 12,426,181 | Writable, s | CPU per operation, µs | Packets per operation | Peak RSS, MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | `45d4df1f` | 2 | 0 | 0.71 | 81.06 | 3.413 | 305 |
| 1 | `20e20d13` | 1 | 0 | 0.65 | 80.23 | 3.424 | 306 |
| 2 | `45d4df1f` | 14 | 0 | 0.63 | 80.80 | 3.397 | 294 |
| 2\* | `20e20d13` | 119 | **104,663** | 0.75 | 82.57 | 3.347 | 289 |
| 3\* | `45d4df1f` | 631 | **143,397** | 0.79 | 80.40 | 3.369 | 308 |
| 3\* | `20e20d13` | 711 | **176,741** | 0.70 | 80.69 | 3.369 | 311 |

| Round | Commit | p99 before the fault | With the zone down | After the return | Missed windows of 140 |
|---|---|---|---|---|--:|
| 1 | `45d4df1f` | 30.6; 28.0 | **152.6; 152.6** | 42.0; 37.6 | **12** |
| 1 | `20e20d13` | 15.4; 14.2 | 31.5; 29.1 | 30.6; 28.2 | 0 |
| 2 | `45d4df1f` | 15.2; 14.0 | 33.8; 31.0 | 36.9; 34.3 | 0 |
| 2\* | `20e20d13` | 18.9; 17.4 | **72.7; 69.6** | **Over 1% fail** | **32** |
| 3\* | `45d4df1f` | 20.2; 18.6 | **770.0; 716.8** | **Over 1% fail** | **111** |
| 3\* | `20e20d13` | **Over 1% fail** | **Over 1% fail** | **Over 1% fail** | **119** |

## Conclusions

- Over all runs, the commits' ranges overlap for CPU and packets per operation, peak RSS and the time until every shard is writable. Only round 1 has both commits on a quiet host.
- Each commit met the target once: `20e20d13` in its only quiet run, and `45d4df1f` in one of its two. That does not establish a gain.
- **Operations failed in every contended run, and in no other.** Over 99.7% of the failures were refusals by a client's full congestion window.
- `20e20d13` had more failures in rounds 2 and 3, and more steal time in both, so the runs do not separate the two causes. It has no quiet run on continued images.

The loss of zones 1 and 2, other workloads and larger clusters were not measured.
