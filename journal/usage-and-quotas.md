# Usage and quotas

Billing needed a four-day scan. Usage must instead cost one request per shard, stay exact through splits and recoveries, and add under 2% to a write.
The options below were compared by reasoning. Only the chosen ones were built and measured.

## Where the counters are

| Option | Verdict |
|---|---|
| A row per shard and bucket in `SHARD_FAMILY`; a split leaves it with the parent | The first plan. The parent may then hold no stripe of the bucket, so a reader must ask shards that the map does not name. One recovered shard invalidates the sum of all its relatives |
| Exact counters in every shard, by a count before or after each split within a stripe | A scan of half a shard either delays a hot shard's split, or makes usage unknown after each one |
| Differences in the machine state, moved to rows from time to time | About 10 bytes with one busy stripe per shard. `production.toml` has nine, and every entry would repeat them all |
| Blind rows of differences per term, which need no load | Rows accumulate with leader changes, and a quota needs the sums in memory anyway |
| A new row family, read on demand | The spans of snapshots would depend on the cluster version |
| A row per stripe and shard in `BUCKET_FAMILY`, loaded with the bucket table | Chosen. A split between stripes divides the rows exactly. One within a stripe leaves the row with the parent, which still holds a part of that stripe |

The price is memory on the leader, for each stripe that has objects. A million buckets of 16 stripes on 600 nodes are 27,000 rows per node, by arithmetic.
A leader now also loads its table at its first tick, and not at its first request, because a count or a quota check can be due on an idle shard.

## Recoveries

A recovery can undo a split, or restart a shard without rows. The differences of a divided stripe then no longer sum to its rows. A recovered shard
counts its own rows, but its neighbors in that stripe must too, because their counters include or lack some of them.

Counting every shard at each new epoch would be simplest, but every import takes an epoch. Instead each count carries the era of its recovery, and
children inherit it. A sum over a stripe is valid if all eras agree. A reader that sees different ones asks the older shards to count, and scans meanwhile.

## Quotas

| Option | Verdict |
|---|---|
| Shards report to the controller | Its load grows with the fleet, and writes would depend on it |
| A home shard polls each bucket | A million idle buckets would cost 27,000 requests/s per node |
| Shards report each change to a home shard | With many slow buckets, that is one report per write |
| Shares of the remaining distance, kept in memory | A new leader would forget that the limit is reached, and a zone's loss would start a check of every active bucket |
| Replicated shares | Chosen. Whether a check is needed follows from rows. Without a stored share, a stripe has its part of the limit, so creating a bucket starts no check |

A verdict that expires by time would let a slow writer pass the quota forever. It therefore ends only by a check, or after 10 s of unanswered requests for one.
Deletes request checks through the lower bound of a share.

The shards that need a check get its verdict last, so an interrupted check is repeated. Two overlapping checks can still leave shares of both,
if the later one's node fails after the earlier one has passed the other shards. Letting a shard accept only the verdict of its latest reader would close that,
but no check would finish once checks take longer than their period.

The coordinator rotates with the time, so a node's average load depends only on its own shards. One check of a bucket with 9,600 shards is still a burst
of up to 29,000 requests on one node. A tree would divide that. It was not built, and no such bucket was run.

The requests of a check first shared the admission limits of their bucket, where a flood of writes would have shed them. Reading the code showed that, and
they now have their own flow. The fastest measured load had 1,000 writers with the client's flow control; a flood without it was not run.

## The cost of a write

One binary ran with and without `count_change`, alternately. Three nodes of one core took the writes of `production.toml` at 7,500/s for 40 s, without its reads and limits.
Other jobs kept the machine's load near 100.

| Per write | Without | With |
|---|---|---|
| Processor time of all nodes, µs | 117.4, 109.2, 117.1 | 114.9, 117.5, 119.7 |
| Bytes written to a replica's disk | 859, 845, 874 | 841, 830, 851 |
| Bytes of log records per replica | 376, 374, 376 | 397, 398, 398 |
| Share of `zonemeta_objects` and `zonemeta_engine` in one profile | 5.22% and 6.31% | 5.77% and 7.03% |

The noise exceeds the difference in processor time, so the profile gives the estimate: 1.3%. The disk hides the 22 bytes, because the log writes whole pages and a flush keeps
one version of each counter. They are 5.9% of the log records and of the replication traffic, and 1.3 to 1.7% of the 1.3 to 1.7 KB that a write costs at full density.

Both columns include a separate change. Every entry named the fields of the machine state's extension in full, and one letter each saves 14 bytes per entry, by arithmetic.

## What the tests found

- The bucket table merges a descriptor's rows when it loads, and the merge omitted the new `stripe_count`. No leader after the first enforced a quota. 32 of 120 seeds failed.
- A check ran while `update_bucket` had reached only some shards. One without the quota ignored the verdict, the others stopped requesting checks, and it accepted a put much later.
  A check now needs the same quota in all shards, and ends at a shard that ignores its verdict. One seed of 750 showed it.
- Seed 1285 passed a shard's reply through the positional encoding, which `Quota` cannot take because it omits absent limits. The reply now nests it in a tagged value.
- A scenario limited a disk to 169 KB, of which 34 KB were free. The counters' entries moved the log's next 128 KiB step into that period, and the node stopped. The scenario now has a larger disk.
