# With a zone down, batch load took a survivor beyond its cgroup

**Found by** an independent model-run test of the core.

**Symptom.** 64 HTTP clients sent batches and listings to three nodes, one of which was down for 25 of every 40 s. The kernel killed a survivor in cgroups of 128, 256 and 512 MiB, so no shard had a quorum.

**Cause.** The cache, the write buffers and the retained entries left 3/16 of the usable memory, but the budgets of requests take 19/30. The retained entries fill only while a follower is down, so earlier checks of overload fitted.

**Fix** ([`resources.rs`](../../crates/server/src/system/resources.rs)). Below a limit of 1,792 MiB, the cache gets 1/16 instead of 1/4, a write buffer 1/24 instead of 1/16, and retained entries 1/16 instead of 1/8. The sum falls from 1.45 to 1.03 times the usable
memory. Larger nodes are unchanged, because most budgets have reached their upper bounds there.

| Peak anonymous MiB of a survivor, highest of one to three runs | 128 MiB | 256 MiB | 512 MiB | 1 GiB |
|---|--:|--:|--:|--:|
| Before | Killed | Killed | Killed | 584 |
| With these shares | 105 | 208 | 354 | 444 |

**Rejected.** Smaller budgets for requests. Each must admit the largest request, so they hardly shrink at 128 and 256 MiB.

**Cost.** Such a node reads more from the page cache, flushes half as often again, and sends a snapshot after half as many missed entries. In three alternating runs of `rebuild-capped-disks.toml` on three nodes of 384 MiB, no operation failed at either commit:

| Commit | Write p99 | Lookup p99 | Largest RSS | Latency target |
|---|---|---|---|---|
| `f710781`, before | 31 to 37 ms | 32 to 39 ms | 213 to 235 MiB | Met in three |
| `915cc7e`, with this and other fixes | 32 to 38 ms | 33 to 37 ms | 153 to 154 MiB | Met in two; 51.5 ms in the third |

The runs took 7% longer, which includes loading the objects. The other published figures for nodes below 1,792 MiB were not measured again.

**Test.** `fit_every_class_and_any_catalog_beside_the_engine_and_the_log` checks the sum. The load itself takes two minutes.
