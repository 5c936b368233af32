# A returning voter erased the last copy of a shard

**Found by** an independent model-run test of the operator's tools.

## How it showed

While one node was down, a shard split, and some children then lost both other voters. The node returned with its intact disk, and
caught up with the parent. `admin recover` found no survivor for three shards, and 30 of 60 objects that the node had were unreadable.

## Cause

A snapshot that skips a split narrows the replica's range. If the leader had forgotten the split, the node erased the other rows. If
not, they went to an incomplete replica of the child, which a recovery refused.

## Fix

The node keeps them as *old rows*: a list of ranges, each with its machine state (`crates/replication/src/range_claims/old_rows.rs`).
A range leaves the list when a replica claims it, or when the map shows that its shard has no replica on the node. At first, [a full disk](full-disk-erases-old-rows.md) removed it too.
A shard without a complete replica is recovered from old rows, or from those of an incomplete
replica.

Creating a replica for the forgotten child was considered. The node knows neither the child's range nor its membership, and a claim of
the whole remainder would keep it from voting in the other children while the first has no leader.

## Other places

| Place | Result |
|---|---|
| The stale parent is removed, or a recovery supersedes it | It keeps the rows beyond the parent's end in the node's map. If that map lacks the split too, they are erased as before |
| A voter that had started a tail, or whose own range was narrowed | It is now a last resort too |

## Limits

- Old rows are those that the node had applied. The last entries of its log, whose commit it had not recorded, are not among them.
- If several nodes have old rows, the one with the lowest ID is used.
- A child that starts within a stripe inherits [the stripe's rows](recover-forgets-collected-bytes.md) only if the node has the stripe's start.
- A shard of which no node has any rows still cannot be restarted.

## Cost

Cluster version 6: one request, and one row for each node. The rows keep their space until the child's snapshot begins.

## Tests

`recover_child_from_voter_that_caught_up_with_its_parent_only`, `erase_old_rows_once_their_shard_has_left_the_node` and
`keep_rows_of_a_forgotten_split_until_its_child_replaces_them`. The last replaces a test that expected the erasure.
