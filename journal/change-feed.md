# The change feed

Consumers need each committed change once, in order for each key, across splits, and a time up to which nothing is missing.

## Storage

These options were compared by reading the code. None was measured.

| Option | Verdict |
|---|---|
| Files outside the engine | Snapshots, repair and verification would each need a second path |
| A row family of its own | A receiver checks each chunk against its spans, which would then depend on the cluster version |
| One log per bucket or stripe | Exact retention, but a range deletion per log, and a write buffer holds 256. A reader of all buckets would merge thousands of logs |
| One log per shard in `SHARD_FAMILY` | Chosen. Replication is unchanged. It keeps everything for the shard's longest retention |

A row holds the changes of one proposal. Keys only ascend, so a partition of the engine that has split off gets no further run. The newest partition is still merged.

## One stamp for order and time

The sequence number is the commit clock in nanoseconds. `start_time` and retention then need no index, and a cursor needs one stamp per range:
a child's stamps continue its parent's, so a stamp below the split means the parent's log. A recovery can move the clock back, so a cursor also has the shard's era.

The resolved time is the applied stamp. A timer would make idle shards commit, so a read commits it instead.

## Creation

Creating a bucket and then updating it would miss the writes in between. The controller therefore creates it with a pending update, and until that is published
gives it a signature that a shard accepts only once it has the settings.

## What the simulator found

The first 150 seeds had 14 failures, from three causes.

| Seeds | Cause | Change |
|--:|---|---|
| 8 | The first trim removed nothing, but raised the log's start, so an early `start_time` expired without a gap | A trim waits until the oldest entry is due |
| 3 | A recreated bucket puts a key in another shard, so a reader of all buckets saw its changes before those of the deleted one | Not removed: the two can be in different partitions. Changes carry `bucket_id`, and order is promised and checked within it |
| 3 | A consumer started while a creation with an unknown outcome was pending, and was told that the feed is off | `get_bucket` says the same then, so the consumer now waits |

## Not measured

The cost in capacity, and the bytes written per change. [backup.md](backup.md#speed) has one run with the lag.
