# Catch-up by changed rows

**Problem.** Retained entries lived in memory and covered under two minutes. After that a follower erased each shard and
received it row by row, one chunk at a time, at up to 32 MiB/s. An outage of 200 s missed 505 MB and copied 3.9 GB in
160 s. Any interruption started a shard again. [docs/design/catch-up.md](../docs/design/catch-up.md) describes the result.

## Options

The figures of the first three are estimates. The first was [built and compared](#the-log-on-disk) later.

| Option | Bytes sent | Cost during the outage | Why not |
|---|---|---|---|
| Entries from the shared log on disk | What was missed, 2.5 MB/s of outage | 216 GB of log per node and day, and an index per shard | A shard's entries are spread over the whole log, so each of 48 shards reads all of it or reads at random. The receiver writes everything to its log and again to its engine. It does nothing for a full copy, or for resuming one |
| Entries spilled to engine rows | The same | Twice the engine's writes, while the survivors carry 50% more | That cost |
| Whole runs newer than a merge barrier | Up to one flush more, 48 MiB | Merges cannot cross one barrier per lagging replica | 3 times the missed bytes after 10 s. Barriers block the merges that reclaim space |
| **A sequence per recently changed row** | 0.7 to 0.8 times what was missed (measured) | About 3 bytes per changed row, and tombstones | |

Sequences also make copies resumable at no further cost: the staged keys are a replica at an earlier index, so the next
sender sends them as a delta. Nothing about a transfer is stored at the sender.

Range deletions leave no tombstones, and keeping dense tombstones would slow listings for as long as a node is down.
Both are recorded as *replaced ranges*, which an export copies in full. They hold few rows by construction.

The sender merges its runs into new blocks. Sending the stored blocks of each run would save it that work, but would also
copy superseded rows and other shards' edges, and could not leave out unchanged rows.

## The log on disk

Commit `da8a2b7` has `compare_catch_up`, which builds both designs on the real log and engine, and checks that they give
the same rows. It is one thread without Raft or a network, and it verifies no log checksum. An outage of 60 s at 7,500
writes/s in 48 shards, on 500,000 rows; one run on a busy machine, from an empty page cache:

| Design | Sent | Read by both sides | Written | CPU | Time |
|---|---|---|---|---|---|
| Log, each shard by its index, as Raft asks for entries | 120 MB | 1,780 MB in 463,000 calls | 219 MB | 28.4 s | 91 s |
| Log, all shards in one pass | 120 MB | 178 MB in 27 calls | 221 MB | 1.2 s | 2.7 s |
| **Changed rows** | 93 MB | 97 MB in 1,340 calls | 192 MB | 1.1 s | 2.1 s |

One pass is nearly as cheap as changed rows, which we had not expected. It loses for other reasons. All shards must advance
together. The survivors retain 178 MB of log and 7 MB of index per minute, or 256 GB and 10 GB in a day. And a wiped node
or an interrupted copy needs the other mechanism anyway.

## At 50 million records

| Fault | Cause | Fix |
|---|---|---|
| After a start, a quarter of all operations were rejected for 25 s | The start replayed the previous run's 49 verifications. Each digest held one of four background threads for a shard of 200 MB, and the checkpoint's flush waited behind them | A start skips them, and a digest is a chain of jobs of 4 MiB. Skipping only the entries known as committed was not enough: an idle shard ends with its verification |
| A start took 3.2 to 5.7 s | Partly the above. It also read the tables' indexes one at a time | It starts all those reads first. 1.4 s, but on a less busy disk |
| `status` showed 3.3 GB left of 9.7 | A wiped node's replica had become a voter, for which only recent runs were counted | The unconfirmed promotion marks it as empty. The time now follows the decrease of the estimate, and not the bytes sent |
| Ten interruptions added 44 to 91% on small data | 16 snapshots were in transit, and each lost its uncommitted chunks | Eight are, and a slow one commits early. At this size they added 18% to the previous rebuild, whose data was 1 to 2% smaller. The two changes were not measured apart |

With all three nodes on one virtual disk that compilers also used, the lookups alone needed 21,000 reads/s. Syncs were then
slow whatever the repair did, the senders' budgets stayed at 2 MiB/s, and a rebuild ran at 4 to 13 MB/s.

The rebuild of 121 MiB/s on small data was mostly the growth of the budgets, which takes about 6 s.

Senders back off at a load of 92%. One run each with three cores gave 174 MiB/s and a p99 of 52 ms with that threshold, and
151 MiB/s and 44 ms with 86%. Neither met both targets, so it stayed.

With disks capped at 128 MiB/s, lookups took about 73 MB/s of each sender's 134. The senders averaged about 116, and the rebuild
79 MB/s of a spare 122. Operations were rejected in its first 20 s, while the reads of the just started senders were at the cap.

Once, 26 s after a repair, a fifth of the operations were rejected for one second, while the throughput of one node's disk halved.
Other programs used that disk. We did not trace it.

## The simulator

On `63ef007`, with a temporary print in each path, seeds 0 to 999 passed and ran:

| Path | Count | Path | Count |
|---|--:|---|--:|
| Changed rows | 8,499 | Tail on old rows | 764 |
| Full copy | 14,105 | Tail without rows | 108 |
| Resumed copy | 61 | Entries of a tail handed over | 53 |
| Skipped split | 470 | Old rows erased for space | 9 |

`skip-delete-in-snapshot` fails at seed 0, and `lead-while-incomplete` at seed 52.

## Single runs

On 10 cores of a shared machine, three nodes with 512 MiB each, 6M records per node unless stated, and 9,200 operations/s
per node. Missed bytes are taken as 2.5 MB per second of outage, as measured earlier for this load.

| Case | Cores per node | Copied | Time | Worst window's write p99 |
|---|---|---|---|---|
| Outage of 40 s | 1 | 82 MB of 101 | 3.8 s of transfer, complete after 6 s | Under 40 ms |
| Outage of 150 s, 4.5M records | 2 | 263 MB of 379 | Complete after 7 s | 52.5 ms |
| Wipe, tables of 2 MiB or more | 1 | | Unfinished after 30 s | 67 ms |
| The same | 2 | 1,150 MB | 9 s of transfer | 89 ms in the worst second |
| Wipe, disks capped at 96 MiB/s, tables of 16 MiB or more | 2 | 1,156 MB | Complete after 17 s | 21 ms |

With one core the survivors were at 85 to 90% before the rebuild, so their budget stayed near its floor of 12 MiB/s each.

A rebuild of 20 MiB under `--max-repair-mib-s 1`, with overwrites of 2 MiB/s, never ended. It now takes 16 s.

`large-data.toml`, cut to an outage of 100 s right after the preload, copied 181 MB in 6.6 s. The write p99 exceeded 50 ms in 29
of 98 seconds of the outage (at most 133 ms) and in 5 seconds of the repair (338 ms). The sender's growing budget is the
likely cause of the latter; it was not traced. That run was stopped before its history was checked.

Three alternating runs against 0.1.0 are in the manual. The new program shared its machine with three other cases, and the
old one did not. Ten interruptions added 86 to 91% to the bytes sent: its shards had 12 MB, less than one staged table.
Every run of both programs counted one "problem" per fault, which the script did not print. The same script counted none
on the other machine, so they are probably notices of an unenforced power loss.

Three further runs on the shared machine were worse. `outage-10` and `uneven-syncs` ran at the same time on five cores each:
complete after 5 and 4 s, but with write p99 of 1,884 and 274 ms, and 99.8% success in the latter. We did not find the
cause. `wipe-interrupted` with 6M records sent 1,669 MB, 44% more than without interruptions, at 74 ms.

## What failed

- **Small staged tables.** Committing every 2 MiB gave a partition more than six equal runs, so the engine merged them again:
  the receiver wrote about twice what it received. With 16 MiB the capped rebuild wrote about 1.1 times.
- **Releasing marks with a heartbeat every second.** It delayed the next frame on a congested path. The leader now sends one
  only if an idle shard's followers have not heard the replicated index.
- **Never erasing old rows.** On a full disk a full copy then has no room. It is the one case that erases first.

## The scheduler

With 50 ms added to syncs for 0.1 s of every 0.5 s, the budget fell to 2 MiB/s, below the live writes. A pause of three
syncs usually missed the slow period, and one fast sync discarded the baseline. The pause, its four constants and that
rule are gone: if stalls continue at half the throughput, their latency is the baseline. One curve around the latest stall
replaced the plateau, the cautious steps and the acceleration. The controller has 7 named constants and a table of 8 rates,
instead of 22 constants. In the disk model, repair gets over 80% of the spare bandwidth with throttle periods of 10 to
250 ms, and over 70% with the uneven syncs.

Two wrong guesses: counting four decreases as proof of another cause took the scheduler's own long queue for a baseline,
and remembering the last decrease of an episode as the limit understated it, so the budget came back too fast.

Not done: admission control still estimates sync latency by itself (`sync_monitor.rs`), with a threshold that assumes a
throttle period of 100 ms, and the simulator paces repair but not flushes or merges.
