# Assigning shards to workers

## Problem

On 60 nodes of 4 cores, requests were rejected while the workers were 33 to 74% busy ([large clusters](large-clusters.md)).
A shard belonged to the worker `id % worker_count`. We counted each worker's shards in the initial map. The figures are the
busiest worker's share over the mean, with 4 workers:

| Nodes | Shards led | Led after a zone loss | Replicas |
|---|---|---|---|
| 3 | 1.00 | 1.17 | 1.00 |
| 9 | 1.00 | 1.50 | 1.17 |
| 24 | 1.00 | 1.33 | 1.42 |
| 60 | 2.75 | 2.00 | 1.67 |
| 600 | 2.75 | 2.50 | 2.08 |

Small clusters hid it, because their leaders take turns in one fixed order. From 33 nodes on, the order is shuffled for each
round, so a node's 16 shard IDs are random, and one worker can get 11. The planner balances nodes and does not see workers.

## Options

| Option | Assessment |
|---|---|
| Choose the initial shard IDs so that each node's residues are even | Not built. It fits one worker count, and no map after moves |
| Move shards between workers by load | [Added later](#migrations) |
| **A table per process, computed from the map at the start** | Kept. All three figures are 1.00 for every node of 60 (a unit test), and no thread needs a lock |

The table deals out the shards that the node leads, then those that it inherits from each zone, then the rest.

## Limits

- It balances counts and not load. Shards that a node gets after its start, by splits or moves, go by ID.
- Two nodes no longer give a shard the same worker, so a frame is divided among several workers.
- Its gain in throughput was not measured alone: one machine holds only three nodes of 4 cores, where the leaders were even.

## Migrations

A replica has log writes, jobs and requests in flight on its worker.

| Option | Assessment |
|---|---|
| Drop the replica and recover it on the target | Not built. It costs an election and a survey |
| Hold all inputs until the source's log writes are synced, and again until the target's are | Not built. It adds two syncs to the pause, and the replica misses its timers |
| Move the requests in progress with their budgets | Not built. Four budgets and their samples belong to the worker |
| **Wait for the requests in progress, and rely on the log's order** | Kept. The log is one queue, so the target's next sync covers the source's writes. A follower does not pause at all |

The policy uses measured time and not request counts, because connections, interrupts and other processes load cores unevenly.

We ran a busy loop at nice 2 on one of a survivor's two cores, with migrations off and on, alternately. The machine had other work.

| Rate per node | Measure | Off | On |
|---|---|---|---|
| 55,000; two runs | Loads of the two workers | 89% and 61%; 91% and 62% | 84% and 81%; 83% and 80%, after 4 and 7 migrations |
| 75,000; three runs of 14 s | Operations that failed from 2 s after the fault | 41,903; 57,194; 231,907 | 279; 8,042; 91,823 |

At 55,000, latency was no better with them.

**Wrong guesses.**

- That a shard's delegated states need not move, because they are sent again each second. Only a live node does that, and the copy left behind
  missed the query that voids it. A review found this, and 600 seeds had not.
- That the simulator could skip its checks while a shard is between workers. A paused target then turned them off for seconds.

The replica lists of `zonemeta status` come from one worker at a time, so they [could miss](bugs/status-misses-migrating-leader.md) a replica that migrates meanwhile.
