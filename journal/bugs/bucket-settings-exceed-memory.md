# Bucket settings took a node to 3.4 times its memory limit

**Found by** an independent model-run test of the storage.

**Symptom.** With `memory_mib = 256` and 4,000 empty buckets of 100 rules, idle nodes had 580 to 665 MiB, and up to 883 after a zone's loss. The pool counted 8 MiB.

**Cause.** Each leader had its own copy of each descriptor, and the catalog charged a constant per name.

**Fix.** A process has [one copy](../bucket-memory.md) of the rules and of the descriptor. Leaders reserve the size of their tables. The controller counts rules, stripes and deleted buckets toward the limit on names.

**Result.** The same case has 36 to 43 MiB, and the controller refuses buckets after 2,842. That is the limit, so no larger case exists at this size. Its buckets have equal rules, which share one copy;
[with distinct rules](../bucket-memory.md#all-limits-together), 6,350 buckets took 367 of 512 MiB.

**Cost.** Buckets with settings reach the limit earlier, and `update_bucket` can be refused. Equal rules count for each bucket, because the catalog's file repeats them.

**Tests.** `share_the_settings_of_a_bucket_among_shards_and_reserve_the_remainder`, `count_settings_and_stripes_toward_the_memory_of_the_catalog`, `test_stay_within_memory_with_the_largest_buckets`.

**Independent check.** That last test is as strict as the expected failure that it replaced, which compared anonymous memory. It is weaker than [the design](../../docs/design/memory.md), whose limit includes the code.
With the program's pages, four of eight runs with a cached program exceeded 128 MiB, by up to 6. That is now a known issue (`test_largest_buckets_and_program_pages_stay_within_memory`). No fix was tried.
Without those pages it passed all 13 runs, with 87 to 97 MiB. They shared four cores with other clusters, compilers or 20 busy loops, and five started with the program uncached.
The changes to `proposal_sizes.rs` and `prepare_split` keep every assertion. The Rust tests that replace the other expected failures check the same results, but measure no time on real processes.
