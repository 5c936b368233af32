# An outdated limit of the disk starved merges

**Found by** the [measurements on nine nodes](../nine-node-measurements.md), as a regression of `zone-loss.toml` at 40,000 operations/s per core since 0.3.0.

**Symptom.** The compaction debt grew to over 350 MB, which misses the target. Some runs also had a higher p99 and wrote more than 0.3.0.

**Cause.** The log takes 11 of the disk's 32 MiB/s and flushes 8. From about 30 s, merges need another 8. A trace of the budget showed stalls in the first two seconds of a run, and then one of two states:

| After those stalls | Budget | Result |
|---|---|---|
| They count as the disk's limit, at about 16 MiB/s | It rests at 12 to 15 MiB/s, because growth nearly stops below a known limit while no write pressure exists | 23 to 25 MiB/s, a p99 of 22 to 28 ms, and a debt that does not fall |
| They count as stalls of another cause | It grows by 5% per second until it meets the real limit | Up to 33 MiB/s, a p99 of 33 ms at that moment, and a falling debt |

Two nodes of one run were in different states. The limit is a throughput of background I/O, so it is wrong once the log takes less of the disk.

**No commit introduced that.** The budget's rules for writes are those of 0.3.0, whose benchmark did not check the debt. Its one run here was in the second state, with 32 MiB/s and a p99 of 35 ms.
Before the first merge, 0.3.0 wrote 19.4 MiB/s and the current code 19.8 to 20.0. We attribute that to the padding of aligned blocks (`6e9d642c`), but did not build that commit alone.
The earlier difference in p99 matches that between the two states. We did not repeat those runs on nine nodes.

**Fix** ([`scheduler/mod.rs`](../../crates/storage/src/scheduler/mod.rs)). While merges wait and the budget is below 1.75 times the log's rate, it grows as it does for an engine that is behind.
A flush and the first merge of its rows take about 1.5 times the log, so merges could never catch up below that.

**Result.** Three nodes at 40,000, on reserved cores of a busy machine:

| Build | Lost zone | Worst write p99 in the outage, ms | Debt in the last quarter, MiB | Target |
|---|--:|--:|---|---|
| Before | 0 | 28 | 256 to 340 | Missed |
| After | 0 | 38 | 0 to 116 | Met |
| After | 1 | 29 | 0 to 115 | Met |
| After | 2 | 36 | 0 to 122 | Met |
| After, at `00f7ab53` | 0 | 25 | 0 to 114 | Met |

**Cost.** The budget now always meets the disk's limit once, which raises the p99 of those windows from about 20 to between 25 and 38 ms. At this rate the disk cannot carry a second tier of merges,
so the rate does not last beyond a few minutes.

**Test.** `pass_an_outdated_limit_that_starves_merges`.
