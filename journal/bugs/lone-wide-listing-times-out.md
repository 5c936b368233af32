# A lone listing of 1,024 stripes took over 5 s at `memory_mib = 128`

**Found by** a model-run test of the memory limits. With the data of `scripts/check-memory`, a page of `list_versions` took 1.3 to 4.6 s on a busy machine, and at times got `retry_later` after 5 s.

**Causes.**

- A row shares its block with the small rows before it, and a seek behind a block's last key loads that block too. The 1,024 scans of a page therefore read their neighbors' records of
  0.8 MB, which the block cache could not keep: 640 to 1,250 MiB per page.
- A group of scans that took over 250 ms made the listing [pause as under overload](wide-listings-fail-together.md), for up to 2.5 s, although it was alone.

**Fix.** The block cache keeps the keys and small values of a large block in an entry of their own, and gets the whole block only when a scan returns to it for its value. The pause after a slow group is at most twice the
group's latency beyond 250 ms.

**Wrong guess.** The manual blamed only the allocator. The first fix alone lowered the reads to between 190 and 510 MiB, and one page of twelve still timed out, with 3.4 s of processor time on three nodes.
Caching both forms of the block at once gained nothing, because the whole ones evicted the others.

**Result.** Eleven of twelve pages took 0.4 to 1.7 s. The other got `retry_later` from the congestion window after 1.5 s, on a busy machine.

**Cost.** A large row is cached from its second scan on, instead of its first.

**Tests.** `read_large_rows_only_for_the_scans_that_return_them` and `finish_lone_listing_whose_groups_are_slow`.
