# The allocator's free blocks took a small node beyond its limit

**Found by** the promise check, in which nodes of 128 MiB with 160 or more shards reached 170 to 178 MiB. An independent model-run test reproduced 161 MiB with about 100 shards.

**Cause.** At that peak the heap had 104 MiB resident, and the program's code 40. A sampling profiler in a patched build found only 30 to 50 MiB allocated in heaps of 85 to 100.
The rest were free blocks. mimalloc keeps those of 10 to 80 KiB in pages of 512 KiB per size and thread, and returns a page only once all of it is free. The reserve for code, threads and free memory is 64 MiB.

**Wrong guesses.** Neither the shards' own state nor the snapshots of `admin verify` showed in the profile. Its largest entries were HTTP connections, with 11 MiB, and snapshot chunks, with up to 11.

**Fix** ([`purging_allocator.rs`](../../crates/server/src/system/purging_allocator.rs)). Below a limit of 256 MiB, freeing such a block discards its pages, and a thread caches 1 MiB of small blocks.

Each row is one run of `tools/promise_check --only faults --nodes 3 --rate 400 --memory-mib 128 --slice 0 6` on busy cores. The figures of all but the first and the last are samples from part of a run.

| Variant | Peak, MiB |
|---|--:|
| Before | 161 |
| Before, with the profiler, which adds about 9 | 149 |
| That, with 1 MiB of small blocks per thread | 147 |
| That, with `page_full_retain = 0` and `generic_collect = 1` | 149 |
| No profiler; the small cache, and `mi_collect` in the job pools every 100 ms | 130 |
| That, and the purge | 109 |
| Kept: the small cache and the purge, in `--slice 0 3` at over 200 shards | 127 |
| The same in a complete run, which ended with 257 shards | 129 |

The collection was not kept, and its gain beside the purge was not measured.

**Cost.** In concurrent runs, two nodes with the purge used 9% less and 9% more processor time than their counterparts. Larger nodes only compare each freed block's size.

**Open.** The last run still exceeds the limit by 1 MiB, and had no other violation. It takes ten minutes, so no test in the suite shows that.

**Test.** `release_a_freed_block_and_keep_the_contents_of_its_neighbors`.
