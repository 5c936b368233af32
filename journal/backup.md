# Backup and restore

An export has one cursor, is no snapshot, and knows nothing of later changes, so it could not undo a mass delete: of 100,000 deleted objects, 87,301 came back intact.
A backup is now a parallel scan plus the changes from before its start. The options below were compared by reasoning, unless they have a number.

## A feed for every bucket

| Option | Verdict |
|---|---|
| Turn on `change_retention_s` in each bucket | One update per bucket, a race with each creation, a second value that users cannot turn off, and a cleanup after a crashed backup |
| A cluster setting | A second distribution protocol, and nothing would end it |
| A kind of garbage hold | Chosen. The policy already reaches every shard, passes to the children of splits, is confirmed, and expires. The feed and the hold cannot disagree |

Shards know no name of a bucket without a feed, so those changes carry only the ID, and the backup records the catalog. The controller purges no bucket that was
deleted after a backup hold began, because a backup that was down would otherwise find changes without a name.

Trimming those entries would have expired the public readers of all buckets in shards without any feed. The log therefore has a second start, which only backups see.

## The time of a scan

A page returns its shard's next commit stamp. The highest is the first restorable time. Wall clocks would need a margin, and no margin is safe.
From there on, replay needs no order between the scan and the changes: a version without a change existed throughout, and for any other the last change decides.

## Files

| Option | Verdict |
|---|---|
| A manifest and a change file per partition | 144 partitions at one flush a second are 25M puts a day |
| A chain of segments, each created if absent | It fences a second writer, but a lost last segment looks like an earlier end |
| One change file and one replaced manifest per process | Chosen, and since [numbered](backup-manifests.md). Data files have random names and never change, so any manifest is valid |

Every 32 small change files are merged, which bounds the manifest and a restore's reads.

Processes never wait for each other. All scans must end before the first restorable time, so the first design had each process follow the feed until the last scan ended.
That deadlocks when a scheduler runs them in turn. Now the process that finds all scans complete appends the others' missing changes.

A new generation continues the changes at the previous one's resolved time, so no two generations are written at once. Old holds are never released: they get
a final renewal and expire, which needs no administrator and cannot narrow the hold before the record.

## The hold and a put in the source

The put checks the hold in the leader's state. Writing its test showed a race: a leader follows a policy before it is applied, while a garbage listing reads applied rows.
A put just before the hold's end could be missing from the snapshot that lists its locations. An ended backup hold therefore counts until its policy is applied.

The garbage of a deleted bucket is in another shard than the put into its successor, and the two drop the hold at different instants. There, only the restore's last check of the time reports the loss.

## What the tests found

The end-to-end tests passed in their first run. The simulator failed 6 of its first 150 seeds for one cause: an imported delete marker can have a revision above its version, and a change had no field for it.

Reading the feed and the scans found no wrong answer. One spurious `cursor_expired` was possible: a first page skipped a gap whose stamp was not applied yet, and returned a cursor below it.

## Puts that would undo a relocation

On real processes, a restore in the source left two keys, exited with 0, and reported them as written meanwhile. In both, a put after `--as-of` had kept bytes of the
restored record and was then relocated. The shard refused the restore's put for its fingerprints, with the same error as for a failed condition.

| Option | Result |
|---|---|
| Exempt a restore from the fingerprints | Rejected. The old volume may have failed, and in an unversioned bucket the put would release the only good copy |
| Follow the relocation of a later version that has exactly the same locations | Chosen. It covers a copy that changes only metadata, and a repeated restore |
| Map a part of the bytes to the new locations | Impossible, because zonemeta does not interpret locations. A lookup tells this refusal from a conflict, and the restore exits with 4 |

## A deletion that a recovery has lost

The backup had recorded a bucket's deletion, and `admin recover` then chose a survivor from before it. The restore found the name taken by a bucket that it
considered deleted, so it had no creation token, skipped every key of that name, and exited with 0. It now writes to whichever bucket has the name in the catalog.

## Four wrong results that the docs only described

**A released hold.** Only the source knew of a release, so a restore or an import into another cluster exited with 0 and named collected bytes.

| Option | Verdict |
|---|---|
| Ask the source | It is gone in the case that matters, so every real restore would pass `--assume-bytes-exist` |
| Write a marker into the backup | It misses exports, and copies of a backup |
| Forbid the release | A hold of 35 days can fill the disks |
| **Record it in the inventory first** | Chosen. The inventory outlives the cluster, and a restore needs it anyway |

The controller refuses to release the hold of a backup, an export or a recovery unless the request says that it is recorded, so HTTP, gRPC and the libraries cannot bypass that.
A recovery's hold stands for the holds that it may have lost, so its release counts for all earlier ones, except those that the source still lists.

**More than seven epochs.** No default is right, because the source can reach any epoch. A restore now refuses as an import does, before it reads the files.

**A bucket that the controller has lost** was a wrong reading. It said that the restore finds no gap in the feed, assumes that deletes have emptied the bucket, and so visits no key.
I built a comparison by lookups for such names, and then a real case: a controller on two nodes without any shard, which are destroyed. The reconciliation discards the change log of every shard,
so there is always a gap, and the earlier program restores the bucket too. I removed the mechanism and kept the test.
One window was real, by reading: a backup could read a bucket's changes before the recovery, and the catalog after it, and so omit the bucket. It now ends its generation if the era has changed. No test hits that window.

**A lost delete.** After a gap, only the backup's keys were looked up, so a key that a recovery had revived stayed, with bytes that may be collected. The restore now scans the cluster too.
A record counts as revived if its version is not above one that the backup saw, or if it is older than the backup's start. Comparing `modified_at` with `--as-of` would flag the puts in flight at that time.
An import looks the same, so deleting needs `--delete-revived`, and without it the restore exits with 4.

## Speed

[docs/operations/backup.md](../docs/operations/backup.md#speed) has the method. The machine was too busy for rates, so the comparison is of CPU time, in three alternating runs.

| Restore into an empty cluster | Nodes, µs per record | Client | Records/s per node |
|---|--:|--:|--:|
| Ordinary imports | 36.6, 36.0, 42.9 | 24.4, 22.6, 24.9 | 10,150, 9,150, 6,400 |
| With both changes below | 18.6, 19.5, 19.3 | 13.1, 14.1, 15.2 | 14,200, 13,700, 14,150 |

- Nodes: every import waited for the earlier proposals and then for the read pool, to read history and tombstones. With `restore_deleted` and no versioning it needs neither, and now takes the path of a put.
- Client: a profile showed allocation and copying of large futures, with a stream inside each key's future. The rare paths are now boxed.

The two changes affect different processes, but were not run separately, and the second build also had 30 minutes of unrelated commits. Restores in the source did not gain: 25 to 39 µs before, and 31 to 38 after.

At 19 µs a node's core would restore 52,000 records/s, which leaves no margin over the target and was not observed: one client on a shared core limited every run.

### Packed records in flight

The client was the limit: 16 µs per record under load, of which a quarter was `memmove` and `malloc`, and most of the rest first touches of cold memory. Each of 4,096 running imports held a `BTreeMap` node for its
versions, three decoded copies of its record, and a large future. A key with one version and no change now goes from the scan to the client, and keeps only its packed bytes, in a queue without `FuturesUnordered`.

Three nodes of the same build and one client, a core each, 900,000 records on tmpfs, load average about 20, alternating:

| Client | Its µs per record | Nodes | Records/s per node |
|---|--:|--:|--:|
| Before | 9.5, 8.6, 9.9 | 15.0, 12.6, 15.3 | 33,400, 36,300, 31,800 |
| After | 6.3, 5.3, 5.8 | 14.3, 10.9, 13.8 | 37,700, 49,100, 42,200 |

**Wrong guess:** that the 14,000 above was mostly the program. The unchanged client did 20,000 at a load average of 40, and 33,000 at 20. One run each with `--concurrency` 8 and 32 gave 50,900 and 42,800, which is within the noise.

One run of `production-backup.toml` on the same busy cores (3 nodes, TLS, 1,500 operations/s and 100,000 objects per node, 100 s) had a p99 feed lag of about 220 ms in most seconds, of which 200 are the consumer's
own interval, and at most 591 ms, at the zone's loss. The backup completed and passed its dry run. The run missed the latency target, and no run without the backup tells whether the machine caused that. The feed's cost in capacity is not measured.

### Shared records, history-free ranges, and the order of partitions

At 50,000 records/s, a node has 20 µs per record for one evaluation and three replicas, and on tmpfs it used 11 to 17. A record is about 310 bytes in a request and 260 in the log, so a node logs 39 MB/s.
One client for three nodes has 6.7 µs, and used 5.3 to 8.7.

| Share of the nodes' CPU | Worker | Merges | Flushes | Log |
|---|--:|--:|--:|--:|
| 300,000 records per node | 67% | 13% | 10% | 6% |
| 1,500,000, with the same 256 MiB | 59% | 23% | 10% | 5% |

**Wrong guess:** that lookups, outcome rows or usage counters were worth removing. An import into an empty range writes no outcome row, the engine's `get_cached` and filters are under 2%, and no function but `memmove` exceeds 2.5%.

The variants below ran at the same time, each on three nodes with 900,000 records on tmpfs, three times. They were built at `opt-level = 2` and ran at a load average of 60 to 90, which about doubles every figure.
The builds before and after also differ by 15 minutes of unrelated commits.

| Change | Process | µs per record before | After |
|---|---|--:|--:|
| `Mutation::Import` has an `Arc`. The task, its call and each sent copy had cloned the record | Client | 15.2, 16.6, 17.0 | 12.3, 13.5, 14.0 |
| The command line's main thread has a `ThreadCache`, as the servers' do. `malloc` was 11% | Client | 12.3, 13.5, 14.0 | 10.8, 11.8, 12.2 |
| A leader remembers the ranges without history, in versioned buckets | Nodes | 36.5, 36.5, 39.4 | 27.4, 29.0, 29.4 |
| 64 running imports per partition instead of 256; one run, and not kept | Client; nodes | 10.8; 27.6 | 10.5; 29.7 |

In a versioned bucket, every import had waited for the earlier proposals and for the read pool, only to find no history. One scan now proves that for all keys up to the next history row, so
such a bucket costs what one without versioning does. That backup had one version per key. Keys with several versions still take the slower path.

**The order of partitions** was found by reading, because a small source has as many shards as its target. The processes took their partitions in key order, so those that ran at once were adjacent.
An empty cluster has 16 shards per node. These counts of the shards that are loaded at once are computed for partitions of equal duration, and no such restore was run:

| Nodes and processes | Partitions | Shards | In key order | By Fibonacci hash, at least |
|--:|--:|--:|--:|--:|
| 9 | 1,440 | 144 | 15 | 120 |
| 9 | 14,400 | 144 | 2 | 119 |
| 96 | 15,360 | 1,536 | 154 | 1,323 |

**The target is still missed.** With TLS, capped disks and 5M records per node, nine nodes of the earlier build restored 29,000 records/s each, at 84% CPU, or 29 µs per record. None of these changes
lowers the nodes' cost in a bucket without versioning. By estimate, 50,000 would also exceed that disk's 128 MiB/s: 39 MB/s of log, 30 of flushes, and 60 for two tier merges of each row.
A restore writes each range in ascending order, so its runs hardly overlap. An engine that joined such runs without rewriting them would save the merges, and is the next step.

One request for many records was not built. By the profile, it would save most of the client's time, but only about a sixth of the nodes', and admission, load estimates and deduplication all count requests.
Sorted tables through snapshot staging would also save the log and the flushes, and would need a second implementation of every rule of an import.

## Not done

The promise check runs no backup.

`export --partition` uses the scan. Without it, an export still lists each bucket in key order: cluster version 6 has no scan and must be exportable, and `--resume` relies on that order.
