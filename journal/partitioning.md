# Partitioning and initial placement

**Problem.** Object keys often share a prefix or end in a timestamp, so ranges of `(bucket, key)` send a
bucket's new keys to one leader. Hashing spreads them, but an ordered listing must then ask every shard, or
read a second index that lags. The target is 600 nodes, 9,600 shards and listings without lag.

## Key space

These options were compared by reasoning; only the last was built.

| Option | Leaders for sequential keys | Scans per page | Log entries per write |
|---|---|---|---|
| Ranges of `(bucket, key)` | 1, also after a split | 1 | 1 |
| Hash of the key | All | 9,600 | 1 |
| Hash, plus an ordered index | All for records, 1 for the index | 1 | 2, and the index lags |
| **Ranges of `(slot, bucket, key)`, with stripes** | `stripe_count` | `stripe_count` | 1 |

A hash of the key picks one of the bucket's stripes (16 by default), and each stripe lies in one of 65,536
slots. The cost is the listing: 16 scans for each page, and a common prefix is found once in each stripe.
A bucket cannot use more than `stripe_count` leaders until shards split inside a stripe. Scans already
support such bounds, and `crates/objects/tests/listing.rs` cuts shards there.

## Voters

Random voters would give a node with 48 replicas up to 96 peers, so messages would not batch and heartbeats
would grow with the cluster. The planner instead puts the shards on a ring that each zone cuts into one arc
per node, and rotates four layers of shards by different amounts. A node is then in four copysets.

Leaders, and then the successors for each lost zone, are an optimal semi-matching: a rotation within each
copyset, then augmenting paths. With equal zones a failed node's 16 shards move to 8 peers, 2 each.

`cargo test -p zonemeta-placement -- --nocapture`, 16 shards per node:

| Zone sizes | Most peers | Leaders per node | After losing zone a, b, c |
|---|---|---|---|
| 1, 1, 1 | 2 | 16 | 24, 24, 24 |
| 3, 3, 3 | 6 | 16 | 24, 24, 24 |
| 6, 6, 6 | 8 | 16 | 24, 24, 24 |
| 200, 200, 200 | 8 | 16 | 24, 24, 24 |
| 3, 3, 4 | 7 | 16 | 22–23, 22–23, 26–27 |
| 7, 6, 5 | 12 | 16 | 26–27, 24, 22–23 |
| 150, 200, 250 | 13 | 16 | 21–22, 24, 27–28 |
| 333, 333, 334 | 11 | 16 | 23–24, 23–24, 24–25 |

Unequal zones exceed eight peers because their arcs do not align. We accepted that for replica counts that
differ by at most one within a zone. Planning 1,000 nodes took 35 ms with zones of 333, 333 and 334, 89 ms
with 100, 300 and 600, and 1.9 s with 1, 1 and 998 (release build, one run each).

## Ranges

Even shard counts are not enough. With 16 shards per node, the 16 stripes of a bucket are exactly
`node_count` shards apart, so dealing ranges to nodes in turn gives one node the whole bucket.

The most stripes of one bucket under one leader and in one zone, over 1,000 buckets of 16 stripes:

| Order of ranges | 9 nodes | 18 nodes | 600 nodes |
|---|---|---|---|
| Round robin | 16, 16 | 16, 16 | 16, 16 |
| Random | 5, 11 | 4, 9 | 3, 12 |
| **By offset within the stripe spacing** | 2, 6 | 1, 6 | 1, 6 |

The last row is the lower bound. It sorts ranges so that those of one default bucket are consecutive, and
deals them to leaders in turn, alternating zones.

**Wrong guess.** We expected other stripe counts to fall out about as in the random order. The first version
put all of some buckets with 3 stripes on one node of 3, and 6 of 9 stripes on one. A second sort key lowered
that to 1 of 3 and 4 of 9. Stripe counts that are not powers of two remain uneven over zones: all 5 stripes
of a bucket can have their leaders in one zone of a 6-node cluster. Leaders are balanced by count, not by load.
