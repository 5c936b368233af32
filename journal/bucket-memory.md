# Memory and work for each bucket in each shard

**Problem.** A leader kept a decoded descriptor and a lifecycle time for every bucket with a stripe in its shard, also for deleted ones, and visited all of them each second.
That took nodes [beyond their memory](bugs/bucket-settings-exceed-memory.md), [for good](bugs/deleted-buckets-keep-memory.md), and [delayed expiry](bugs/empty-buckets-delay-expiry.md).

| Option | Result |
|---|---|
| Load a descriptor at its bucket's first request, and evict it | Not built. Every request would need a lookup that can block, also to learn that its bucket has no descriptor, and so would the reconciliation and the quota checks |
| Share descriptors among a node's shards only | The controller, the node's copy and each client's cache would still have their own rules, at 18 KB each |
| **Intern rules and descriptors in the process** | Chosen. A shard keeps 41 bytes per bucket, as a counting allocator measured |
| Replace the rows of deleted buckets by ranges of IDs | Not built. A shard has a stripe of only some buckets, so its IDs form few runs. A recovery that loses a deletion needs the bucket's slots and its versioning, and 0.4.0 could not read the row |
| **Keep those rows on disk, and a bitmap in memory** | Chosen. A split and a recovery load the rows that they need. No format changes |
| Skip the stripes whose usage counters are zero | Wrong: an upload without parts counts nothing, and a divided stripe's counters are differences |
| **Keep a lifecycle time only for a bucket with rows** | Chosen. A write creates it, and a new leader seeks through the stripes that have rows for any that is missing |

**A wrong guess.** A step now takes its snapshot when its job runs. A guard was written against a write whose early date that step does not know, and removed: no later write is dated below the step's time.

## All limits together

`tools/known_issues/storage/largest_buckets.py` fills the catalog with buckets that have 100 rules of their own, a feed and a quota, and keys of 1,024 bytes. It splits, kills two zones in turn, and backs up.
Three nodes in cgroups shared four cores with a compiler. The peaks omit the program's 40 MiB of mapped pages. With those, the smaller size exceeded its limit in two of two runs, by 10 and 15 MiB.

| `memory_mib` | Buckets | Peak | From a zone's loss until 200 puts have succeeded |
|--:|--:|--:|--:|
| 128 | 904 | 98 to 103 MiB | 1.1 to 1.5 s |
| 512 | 6,350 | 367 MiB | 4.0 and 5.1 s |

## What remains

- A new leader reads every descriptor row of its shard before it serves, so the last column grows with rules times stripes. By extrapolation, a catalog of such buckets passes 10 s from about 1 GiB.
  With 50,000 buckets of one rule it took 2.2 s, and after 68,000 deletions 0.6 s. The rules would need rows of their own (`known_issue_read_all_descriptors_before_a_new_leader_serves`).
- Usage counters, quota shares and lifecycle times of stripes with rows reserve from the pool, but no limit refuses them.
