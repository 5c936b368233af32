# A rebuild took the survivors beyond `memory_mib`

**Found by** an independent model-run test of storage.

**Symptom.** With `memory_mib = 256` and eight workers, both survivors reached 376 to 391 MiB while they rebuilt a third node.

**Cause.** `worker_count` ignored the memory. Each worker adds a dozen threads with allocator pages of their own, two
snapshots, queues, and at least 16 MiB of retained entries.

**Fix.** A node runs at most one worker per 128 MiB of its limit. A higher `worker_count` is reduced with a warning, so that
existing configurations still start. Below 1 GiB plus 256 MiB for each worker after the first, the node uses no huge pages
and returns free pages at once. The queues keep their sizes, because each must hold the largest frame.

| Attempt, with `worker_count = 8` | Peak at 128 MiB | At 256 MiB | At 1 GiB |
|---|--:|--:|--:|
| Only the immediate purge | | 262 | |
| Fewer workers, without it | 145 | 242 | |
| **Both** | 92 | 173 to 179 | 536 |

These are anonymous MiB during the rebuild, outside a cgroup.

**Wrong guess:** that 1 GiB needed no change. `scripts/check-memory --workers 8` got two nodes killed in 1 GiB cgroups, by
batches of puts. With the immediate purge, that case peaks at 688 MiB. The threshold therefore grows with the workers.

**Cost.** A node with less than 128 MiB per core uses fewer cores. Below the threshold it has more page faults.

**Test.** `limit_worker_count_by_memory_mib`. The tests in `memory_limit.rs` run real nodes with `worker_count = 8` and
128 MiB. `stay_within_memory_limit_through_an_outage_and_a_rebuild` peaked at 80 MiB, and at 189 MiB with both changes undone.
