# Large listings starved merges until a node refused all writes

**Found by** an independent model-run test, first on saturated nodes during a zone's pause. Shards then acknowledged no write for up to 17.8 s.

**Symptom.** Three one-core nodes of 192 MiB each get 2,500 puts/s, and 1,000 listings/s of 1,000 keys in other buckets. Partitions reached 65 and 70 runs, and shards refused all writes for 4.7 and 9.9 s.
With 100 listings/s there were at most 29 runs, and no put failed.

**Cause.** The merge thread runs at nice 5, which leaves it a quarter of a core beside the worker. The eight read threads also run at nice 0. They took 75% of the core, and the merge thread got 1.8%.
Each further run made the listings slower.

**Fix** ([`read_pool.rs`](../../crates/storage/src/scheduler/read_pool.rs)). Under the engine's write pressure, the read pool's threads share a limit on their processor time. It falls to a quarter of the cores at the pressure from which admission slows writes.

| Rejected, by calculation | Because |
|---|---|
| Read threads at nice 5 | Merges would get 8% at best, and every uncached lookup would wait behind a busy worker |
| Raising the merge thread's priority while it is behind | That needs `CAP_SYS_NICE` |
| Limiting the pool at any high load | It would slow listings while no merge needs the time |

**Result.** In two runs, 100.0% of the other buckets' puts succeeded, the longest wait of a shard was 0.9 s, and partitions had at most 47 runs.

**Cost.** One of them served 496 listings/s instead of 727. The other had a heap profiler linked in, and served 350. If a slow disk causes the pressure, reads are limited too, although that frees nothing that merges need.

**Test.** `reduce_the_share_of_all_threads_as_write_pressure_rises` covers the rule. The run on real processes takes 75 s on four idle cores, and is not in the suite.
