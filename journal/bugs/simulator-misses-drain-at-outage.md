# The simulator forbade a listed wait after a drain that ended with the outage

**Found by** seed 31693 at `1402eba`.

**Symptom.** `shard 0 may not wait`. Two drains reached their deadline in the instant of the outage, so the nodes stopped just after the zone and restarted without it.
That is the first of the [listed waits](../../docs/guarantees.md#when-a-shard-waits).

**Cause.** The simulator listed the exposed nodes before it ran the other events of that instant.

**Fix.** A node whose drain ends in that instant is exposed, like one that stopped 1 ns earlier.

**Rejected.** Running all events of that instant before the outage. A node that had been down for over 3 s would then have started, and count as exposed.

**Test.** `expose_only_node_whose_drain_ends_with_the_outage`.
