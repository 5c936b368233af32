# Full disks, and the checkpoint livelock

## The livelock

A batch delete of 1,000 records with 10,000 locations each stopped all writes for good. A checkpoint restates unapplied
entries. Those bytes made the next checkpoint due and counted as write pressure, and followers under pressure dropped the
appends that would have committed the entries.

Restated bytes now count toward neither. Not restating, and keeping the old segments, would also work, but one shard without
a quorum would then keep the whole node's log. Twenty seconds after the same delete, 16 of 16 puts succeeded and the logs were idle.

## Full disks

Relocations ignored `min_free_mib`, deletes copied locations to garbage rows, and flushes and merges wrote without asking.
Every node stopped, and none restarted.

| Option | Verdict |
|---|---|
| One larger threshold | Deletes must stay allowed below it, and they grow the data before they shrink it |
| Reserve space for each write on all replicas | Exact, but adds a round trip or a credit protocol |
| A reserve file alone | Allows a restart, and frees nothing. Kept for disks that other programs fill |
| **Two thresholds from the node's own bounds, and background work that waits** | Chosen |

The simulator then got a phase that fills 6 MiB disks with 16 KiB records, restarts all nodes, deletes half of the records
and writes again. With it forced on in every seed:

| Step | Failed seeds | Cause |
|---|---|---|
| First version, on 3 MiB | About 11 of 200 | An idle worker learned of a checkpoint only once a second, and kept the log. The replay limit was at least 24 MiB on any disk |
| Both bounded; engine sized as in the server | 21 of 160 | Garbage merges used the space of flushes |
| Rewrites of half-used tables go first; space is measured after bursts | 25 of 160 | **A wrong guess.** The planner saw no half-used table: it counted a block in every partition that its keys span |
| A block counts where it starts | 14 of 160 | Partitions split only at every sixteenth block, so merges exceeded the reserve sevenfold |
| Partitions split at any block | 5 of 160 | Rewrites starved tier merges |
| Rewrites go first only above a quarter of the spare space | 53 of 240 | **Worse.** By ratio, the best table had 300 bytes in 57 partitions, and took 57 merges |
| A rewrite costs a block per run. The simulator may run 100 merges per tick instead of 3 | 2 of 120 | A table from a snapshot was too large to rewrite |
| Snapshots write bounded tables | 2 of 500 | A snapshot, and a burst of deletes, left the log too little |
| Snapshots leave four write buffers, and unflushed bytes count twice | 0 of 600 | |

One seed in 55,000 still failed. A read job's snapshot kept the inputs of merges, so the merges filled the disk, and a flush
gave up in the same call in which that space was freed. Merges now wait while such tables exceed half of the spare space.

Most causes need rows larger than a block, which no earlier test had on a small disk.

## Repair

The planner left 5% of a target free, and nodes refused puts at 5%. Nodes now report their space above their own threshold.
A reserve alone would only postpone the refusals, because extra copies grow with the writes, so a node that runs low drops them.
