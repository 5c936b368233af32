# Drained and lossy nodes left shards without standbys

**Found by** an independent model-run test of consensus. With two drained nodes in a zone of three, one of them stopped, the loss of another zone stopped six shards. So did a node that exchanged heartbeats but no frames.

**Cause.** A drained or lossy node was no candidate, even as the only one. The whole zone of a voter that reported loss was excluded, also when that voter was down.

**Fix.** Drained nodes rank last, and replace no working standbys. One refuses a standby only until the controller has told it that it is not being decommissioned. A lossy node is the last resort in a surviving zone.
A voter's zone is excluded only while that voter is live, or its link loses heartbeats.

**Cost.** A drained node can hold standbys, which must move if it is switched off.

**Tests.** `place_standby_on_drained_node_*`, `place_standby_on_lossy_node_*`, `place_standbys_in_the_zone_of_a_voter_that_only_exchanges_heartbeats`.
