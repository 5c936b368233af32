# Indexes of long keys exceeded the memory limit

**Found by** an independent model-run test.

**Symptom.** With four versions of each of 170,000 keys of 1,000 bytes, idle nodes of 128 MiB had 183 to 195 MiB of anonymous memory, and 148 after a restart.

**Cause.** A fence is the shortest prefix that separates two blocks. Between two rows of one object key it is the whole key, so the resident index took a ninth of the data.

**Fix** ([`fence_budget.rs`](../../crates/engine/src/table/fence_budget.rs)). A full block continues until the fence's unshared bytes are at most 1/125 of its size, usually at the next key, or until it has 60,000 bytes.
Blocks that end on time save a credit, so an occasional long fence changes nothing. The rule knows no row format, and so covers parts, outcomes, garbage and long directories. The file format is unchanged.

| Rejected | Because |
|---|---|
| Ending blocks only between keys | A key can have gigabytes of versions |
| Extending a block to at most 8 KB | Keys with twelve versions would again cost an eighth |
| Blocks above 64 KiB | A waiting cursor truncates them, and would read one again for each row |
| Shortened fences in memory, or an index that is read on demand | It would also shrink existing tables, but every estimate, damaged span and lookup relies on an exact index that cannot fail |

**Result.** The same script leaves 53 to 56 MiB, and 22 after a restart. Keys of 40 bytes had 53 and 19. Indexes and filters take these shares of the data:

| Shared prefix | Rows per prefix | Value | Before | After |
|--:|--:|--:|--:|--:|
| 1,000 bytes | 3 | 700 bytes | 22.94% | 0.47% |
| 1,000 bytes | 20 | 700 bytes | 6.21% | 0.39% |
| 1,000 bytes | 2 | 6,000 bytes | 7.31% | 0.14% |
| 200 bytes | 10 | 700 bytes | 2.96% | 0.39% |
| 1,000 bytes | 100 | 700 bytes | 2.78% | 1.94% |
| 1,000 bytes | 2,000 | 700 bytes | 1.97% | 1.94% |

Ten times the script's size needs 27 GiB of disk, and was not run. Indexes and filters still grow with the data, to about 44 MiB at that size by the first row.

**Cost.** A lookup in an extended block reads up to 60 KB, above 12 KiB on the read pool. A deleted row of such a block counts as all of it in the estimate of garbage, which can cause additional merges. Neither was measured.
Existing tables keep their indexes until they are merged.

**Test.** `keep_indexes_small_whatever_the_length_of_keys_and_their_number_of_rows`. In CI it replaces the script, which wrote 3 GiB.

Those tests check the mechanism. [`long_keys_exceed_memory.py`](../../tools/known_issues/storage/long_keys_exceed_memory.py) measures a real process under the workload, and CI does not run it.
