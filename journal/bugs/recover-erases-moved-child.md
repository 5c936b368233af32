# `admin recover` erased shards that had a quorum

**Found by** an independent model-run test of the operator's tools.

## How it showed

While one voter was down, its shard split and the replicas moved. The parent and the controller then lost their other voters.
After a restart of all nodes, or after `admin recover --shard 0`, the command recovered the parent with its unsplit range. That
superseded the children, and 40 to 60 acknowledged puts on live replicas became `no_such_key`.

## Cause

The command took the missed splits from the one map with the highest version. A version says nothing about that. A restarted node
has the map that it last stored, and a recovered controller's version is 2^36 higher although its map is older.

## Fix

The planner (`crates/client/src/recovery/`) merges the maps of all reachable nodes, and the descriptors of all their replicas. A
child with a reachable replica is therefore always cut off the parent. The list of shards without a leader comes from the same merge.

## Other places

| Place | Result |
|---|---|
| Parent and child both need a recovery | Their ranges no longer overlap, because the child is always known |
| More than 256 missed splits | The limit is gone |
| A grandchild without a replica, which the stale replicas of both its parent and its grandparent cover | Both recovered it. Now only the nearer one does |
| A child's recovery runs while its parent's is planned | The child answered no inspection meanwhile, and counted as having no survivor. All shards are now planned before the first order |
| `--shard` names a child that an earlier recovery has superseded | Refused |
| The child is on a node whose registration the recovered controller lost | The command refuses if any node hears a peer that did not answer, registered or not |

The last four come from reading the code.

## Cost

The command fetches the whole map from every node, 16 at a time.

## Test

`recover_each_range_from_its_newest_replica_although_no_map_has_the_splits` in `crates/client/src/recovery/mod.rs`.
