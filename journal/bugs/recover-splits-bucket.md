# After the controller's recovery, nodes served two buckets of one name

**Found by** an independent model-run test of the operator's tools.

## How it showed

A bucket was created while one controller voter was down. The other two lost their disks, the operator ran `admin recover`, and
created the bucket again. One node then acknowledged 100 puts that no other node found, and two `if_absent` puts of one key both
succeeded.

A lead of the same test was the opposite case. After a recovery that lost a bucket's deletion, the catalog listed the bucket, its
shards answered `BucketDeleted`, and every full export failed with "is being deleted".

## Cause

Clients and nodes cache a catalog entry without a time limit, because the shards reject a deleted bucket's ID. That holds only
while the catalog and the shards have the same history. A recovery cuts the history of one side, and nothing compared them.

## Fix

The catalog decides, and the shards are *reconciled* with it (`crates/protocol/src/reconciliation.rs`).

1. The recovered controller gives every entry a new version, so that it replaces any lost entry in the caches, also in those of
   0.2.0 clients. It ends unfinished deletions, and numbers later attempts from its era.
2. It sends every shard the IDs of the current and of the deleted buckets. The shard stores them in one row, which a split copies.
   It rejects every other ID up to the catalog's last, and ignores fences and tombstones of earlier eras.
3. Until every shard has reported that, the controller creates and deletes no bucket, and `admin recover` does not say `recovered`.

[The recovery of an object shard](recover-revives-deleted-bucket.md) uses the same exchange.

| Option | Why not |
|---|---|
| Send only the skipped range of IDs | Leaves lost deletions and lost fences, and a recovered object shard needs the whole set anyway |
| Adopt lost buckets from the nodes' caches | The client that created a bucket has it up to a second before any node |
| Finish a lost deletion if a shard has its tombstone | If an object shard was recovered too, it must then stay closed until every other shard has answered. One shard without a survivor would close it for good |
| Shards refuse requests while their node's map has a newer controller | Stops every shard for as long as the controller copies its snapshot |

Only the last was built, [later](returning-shard-serves-lost-bucket.md).

## Other places

| Place | Result |
|---|---|
| Proxies, the S3 gateway, the Rust client | They learn from the shard's rejection, like a node's own client |
| No second creation | The stale client gets `no_such_bucket` |
| A lost deletion and recreation | The earlier bucket is current again. The resolver only moved to higher IDs, and now starts again when an entry has a new era. A 0.2.0 client gets one `retry_later` |
| A write with a caller's request ID, in that case | The stale client sends it to the reopened bucket with the lost one's signature. `invalid_argument` would never refresh its cache, so the shard answers `BucketDeleted` |
| A repeated write or an outcome lookup in the lost bucket | Deduplication precedes a tombstone, so it would acknowledge the lost write again. An ID that the catalog lacks is now rejected first |
| A deletion that was in progress | Its delayed fences and tombstones are void. Its client starts another attempt, and does not report `bucket_not_empty` |
| A lost failed deletion | The shards had a higher attempt number than the catalog, so they ignored the next fence, and an empty bucket was `bucket_not_empty` |

## Cost

- Cluster version 6: two requests, one response, a row in each object shard and one in the controller. Until `admin upgrade`, a
  recovery behaves as in 0.2.0. The upgrade then reconciles every earlier recovery.
- After the controller's recovery, one shard without a leader blocks `create_bucket` and `delete_bucket`, for good if it has no survivor.
- The IDs take about two bytes for each run of consecutive ones, and must fit in one request of 4 MiB.
- The rows of a lost bucket still stay on the disks.

## Tests

`crates/objects/tests/reconciliation.rs`, `crates/controller/tests/controller/reconciliation.rs`, and
[the simulator's recoveries](../simulated-recovery.md).
