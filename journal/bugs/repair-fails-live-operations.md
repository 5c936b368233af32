# A rebuild from capped disks fails live operations

**Found by** the [measurements of recovery](../recovery.md), where 3.5% failed in the worst 5 s. It is open.

**Symptom.** `rebuild-capped-disks.toml` shows it in three minutes. Lookups take 45 of each survivor's 80 MiB/s, and the rebuild takes the reads up to the cap.

**Attempt.** Slow lookups lower a sender's budget only to 12 MiB/s. That floor was lowered to 2 MiB/s.

| Build | Runs | Failed operations | In the worst 5 s | Highest reads | Written by the new node in 38 s |
|---|--:|--:|--:|--:|--:|
| Unchanged, beside other programs that delayed the generator by 52 ms | 1 | 4,828 | 6.8% | 77 MiB/s | |
| Unchanged | 1 | 717 | 0.7% | 82 MiB/s | 1,732 MB |
| Floor of 2 MiB/s | 1 | 0 | | 71 MiB/s | 1,183 MB |
| Unchanged, with `max_repair_mib_s = 2`, for 23 s of the rebuild | 1 | 0 | | | |

It was undone. The two comparable runs differ by one bad second on a shared machine, which proves no fix. The floor also serves merges and busy processors, so lowering
it can leave shards with two copies for six times as long. The next step is a floor of its own for repair under slow lookups, measured on an idle machine.

**Second attempt.** Only the budget for reading snapshots fell to 2 MiB/s under slow lookups. Compilers shared the cores in every run but one, so this too proved nothing, and was not kept.

| Build | Disks | Conditions | Failed operations |
|---|---|---|--:|
| Unchanged | 80 MiB/s | The generator lagged by 4 ms at p99 | 11 of 1,655,961 |
| Unchanged | 80 MiB/s | It lagged by 13 ms, and operations failed before the fault too | 2.3% |
| Unchanged | 80 MiB/s | Beside the next run, with a lag of 42 ms | 33% |
| Own floor | 80 MiB/s | Beside the previous run, with a lag of 7 s | 26% |
| Unchanged | 60 MiB/s | Cut off after 32 s, and operations failed before the fault too | 50,550 in seconds 22 to 28 |
| Own floor | 60 MiB/s | Cut off after 28 s | 4,275 in seconds 22 to 28 |

The failures follow the load of the host more than the build. The last two runs favor the floor. On an idle machine, no operation failed without it, in three runs each of `f710781` and `915cc7e`.

**Workaround.** `zonemeta admin configure --max-repair-mib-s`, below the disks' spare bandwidth.

**Test.** `test_rebuild_from_capped_disks_fails_under_one_per_mille`, an expected failure that can pass.
