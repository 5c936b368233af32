# Splits

**Problem.** With a fixed map, one hot bucket is limited to its stripes' leaders, and a shard grows without bound. A
split must be online, and the design here makes the usual races harder in three ways: the engine has no log, row keys
have no shard ID, and the child may belong to another worker.

The options below were compared by argument and by counting syncs. Only the chosen ones were built.

## Making the child durable

The child votes and acknowledges entries through the shared log, while its header is in an engine that may not flush
for a minute.

| Option | Cost |
|---|---|
| Start the child after an engine flush | The pause includes writing all write buffers of the node |
| Keep the log of a replica that the engine lacks, until its parent catches up | Every checkpoint must restate logs without a replica, and nothing tells them from a rolled-back engine |
| **Sync the parent's commit index, then start the child; recovery applies committed splits first** | One more log sync in the pause |

Recovery runs the ordinary apply code on a throwaway replica, so there is no second implementation of a split.

The child could skip its election by starting with the parent's leader as the leader of term 1, which would save a
round trip and two syncs. It would be the only leader without votes, and safe only if the live creation happens at
most once per disk. The ordinary election without pre-vote was kept.

## The state machine

Narrowing a running machine means finding every queued write, read job, sweep cursor and scan bound that refers to the
old range, again for each feature added later. Instead the leader stops proposing, and drops the machine when the split
is applied, exactly as at the end of a term. The price is that the parent's writes pause for one commit, and that
requests in the read pool are sent again by their clients.

Bucket fences and tombstones were rows keyed by shard ID. Copying them into the split entry would make its size
proportional to the buckets ever deleted, and followers cannot read while they apply. They are now keyed by the first
position of each stripe, so a split adds at most one row.

## Two races that the usual rules miss

The known rules are to refuse a child's snapshot while the parent covers its range, and to erase the orphaned range
when a parent's snapshot skips the split. Take leader A, a follower B that acknowledges the split and loses power before
it learns of the commit, and a lagging follower C that then skips the split through a snapshot. Only A has the child.

1. **The child cannot elect a leader**, although two zones are up: only a leader sends snapshots, and C has no replica
   that could vote. A candidate therefore creates C's replica, empty. Such a replica must not vote before its header is
   flushed, because recovery drops the log of a replica that the engine lacks.
2. **Acknowledged writes are lost with A's disk alone.** C leads the parent and sends B a snapshot, and B erases the only
   other copy of the child's rows. The argument for snapshots, that a majority holds whatever a follower erases, does not
   cover rows that have left the shard. The removal of B's parent replica has the same effect. Offers and removals now
   carry the IDs of the shard's split entries, and a replica that holds one applies it first. The descriptor cannot
   replace those IDs: it does not show whether the entry in B's log is the one that committed.

The fix of the second created a deadlock. If C has narrowed its range for a snapshot when A dies, B is elected and offers
a snapshot from before the split. C refuses it, and B cannot commit without C. The refusal therefore carries C's split
entries too.

## What each mechanism is for

Each was removed in turn, and the scenario tests were run.

| Removed | Failing tests |
|---|---|
| Holding reads of the child's range | 1 |
| Holding any request | 2 |
| Applying splits during recovery | 2 |
| The commit index in the log before the child starts | 2 |
| Applying a known split before erasing | 3 |
| Split entries in a refusal | 1 |
| Creation of a voter by a candidate | 5 |
| The flush before that voter's first vote | 0 at first, then 1 |
| The overlap check | 5 |
| Erasing the orphaned range | 1 |
| The bucket row of a divided stripe | 1 |
| Keeping vote requests that precede the split | 1 |

The first test of the flush asserted that the child had no leader while flushes hung. That held without the mechanism
too, because the leader's snapshot also waited. It now asserts that no vote is sent.

## Where to split

The median of recent positions divides a sequential tail perfectly in the past and not at all in the future. A position
is therefore accepted only if it leaves each side at least 20% of the older half of the samples and of the newer half.
One rule then rejects hot keys, ascending tails and descending tails, and still divides a shard that holds the tails
of two stripes. A boundary between stripes wins from 30%.

## Clients

Fetching the map from the controller after each redirect, as before, would make every split depend on the controller and
cost each client the whole map. Descriptors in redirects cost one round trip for each split that a client meets. With
`next_id` alone, a client that missed n splits of one range would need up to n, so the node adds its own map's entry.

Bucket deletion sent its fence to the shards of the client's map, and would have missed a new child and deleted a bucket
that had objects. Each reply now states where its shard ends.

A binary search of the map was assumed to be cheap at any size. `measure_core SHARDS 1024` showed otherwise, in two
alternating runs on a busy machine. An index by slot removed most of the growth; the rest is probably cache misses on
the descriptors and routes of 1,024 shards.

| Time per get | 144 shards | 65,535 shards |
|---|---|---|
| Binary search | 1.6 to 1.7 µs | 4.6 to 5.2 µs |
| Index by slot | 1.6 to 1.9 µs | 2.6 to 2.7 µs |

## The pause

On virtual time, with 1 ms per message and per sync, the child serves 18 ms after the request. The first runs of
`measure_split` on real processes had writes of 250 to 1,000 ms, and the first guesses were a busy machine and the
250 ms for which a request is held. They also happened in the control periods and on a RAM disk, and each ended with the
next entry of its shard. The cause was unrelated to splits: when two log syncs ended in one round of a worker, a shard
missed the second and waited for the next log write. After the fix, the slowest write in three runs took 67 ms.

## Simulation

3,000 seeds with splits and moves (`10000..13000`, commit `20d13ba`) found no wrong answer, no overlapping range and no
orphaned row. Five failed because a deleted bucket stayed in the catalog beyond the check's timeout.

| Patch | Seeds | First failure |
|---|--:|---|
| `serve-child-range` | 2 | Two writes with one version |
| `skip-split-replay` | 2 | A node abandoned a disk that had no injected damage |
| Serving only *lookups* in the child's range (removed) | Not found in 1,005 | |

A stale lookup needs a leader that keeps its lease but cannot sync, while the followers elect the child and commit a
write, and a client that still asks the parent. Only `rule_4_serves_no_stale_read_before_the_leader_applies_the_split`
covers that.
