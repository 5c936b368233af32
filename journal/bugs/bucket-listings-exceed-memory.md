# Concurrent `list_buckets` calls were not bounded by the memory budget

**Found by** one run in a model-run test of the limits.

**Symptom.** With 200,000 buckets, one call added 50 MiB to a node, and eight added up to 236 MiB.

**Cause.** The call has no pages, but reserved the 10 MiB of one.

**Fix.** It reserves a whole share, under a name of its own, so a process runs one at a time and `get_status` does not wait behind it.

**Cost.** Concurrent calls queue, and get `retry_later` after half of their timeout.

**Test.** `run_one_listing_of_buckets_at_a_time`.

**With a full catalog.** The [limit on names](catalog-exceeds-memory-limit.md) also bounds a listing. With all the names that it allows, two concurrent listings per node took the controller's leader from 60 to 65 MiB at
`memory_mib = 128`, and from 125 to 132 MiB at 256.

## Two related leads that showed no fault

One run each, at `memory_mib = 256`:

- After 250,000 of 300,000 records were deleted, a node had 479 tables. That matters only under an `RLIMIT_NOFILE` of that order, as
  [tables-exhaust-descriptors.md](tables-exhaust-descriptors.md) says.
- An election loads a row for each bucket that was ever deleted in the shard. After 20,000 deletions, a failover took 0.59 s, against 0.67 s before them.
