# Shards that a recovery put on a decommissioned node were never repaired

**Found by** an independent model-run review of [`--announce-node`](recover-with-old-registry.md), in two of two runs on real processes.

- **Symptom.** An operator restarted a decommissioned node with an empty disk and announced it, as the error of `admin recover` suggests. Every shard got a voter on it.
  They then kept two copies beside live replacements, `admin add-node` refused the ID, and `admin decommission` reported success and changed nothing.
- **Cause.** A node's registry does not tell an unknown ID from a decommissioned one. The controller refused to register the ID again, and the planner skips a shard that has a voter on an unregistered node.
- **Fix.** The controller registers a removed ID while a shard has a replica on it, as decommissioning. `admin recover` [sends that request](lost-registration-blocks-repair.md).
  The replicas move to other nodes of the zone, and the node is removed again.
- **Rejected.** Refusing the announcement. Only the controller has the removed IDs, and it has no leader at that time.
- **Cost.** No format changed. A controller whose leader runs 0.2.0 still refuses the ID.
- **Test.** `decommission_removed_node_again_if_recovery_gives_it_a_voter`.
