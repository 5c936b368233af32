# The survivor of an earlier recovery erased a later one

This describes release 0.3.0. [Fences on two whole zones](../recovery-fences.md) have since replaced its waits and clocks.

**Found by** an independent model-run review of the recovery's fixes. 0.2.0 has the bug too.

## How it showed

All shards were recovered from node 3 while node 2 was down. Node 3 and node 1's disk were then lost, node 2 returned, and the shards were
recovered from it. When node 3 returned with its disk, every shard lost its leader. Another recovery restored service, without the 50 puts
that were acknowledged after the second. With nodes 2 and 3 exchanged, nothing was lost.

## Cause

No running node knew of the first recovery, so both got era 1. Within an era the higher node ID won, and node 3 told the serving
replicas that they were removed.

## Fix

The offset within the era comes from the survivor's wall clock, in intervals of 5 s, and then from its zone. Without a clock no order is
possible: each recovery sees the same disks and messages whether the other ran before it or will run after it.

| Option | Why not |
|---|---|
| Skip an era if a node does not answer | Both recoveries skip it |
| Take the era from the clock | It has 16 bits, and each step uses up versions and bucket IDs |
| Let the configuration with a leader win | Maps, clients and tombstones order by generation and replica ID, and both can have a leader |

None of these was built.

## What remains

- The second recovery repeated the IDs and versions that followed the first. That was [fixed later](unknown-recovery-repeats-versions.md).
- The order is wrong if the survivors' clocks differ by more than the time between the recoveries, or if the first configuration changed
  more than twice a second in that time.
- Only a higher era erases the child of a lost split.

## Tests

`keep_later_of_two_recoveries_into_same_era`.
