# A standby's node finished its decommission

**Found by** the simulator, in seed 97530 of `a15339d`.

**Symptom.** A shard had two voters in two zones, but no quorum: one standby was in the lost zone, and the other's node had been switched off.

**Cause.** Leaders choose standbys without the controller, and did not know that a node was being decommissioned. The controller keeps a node registered while a report names it as a standby. This leader was cut off before it reported, and its earlier report was still recent enough for the removal.

**Fix.** The controller tells an emptied node that it is drained. A standby on a drained node answers as full until it votes. The leader then removes the pair, and passes over that node for 15 s. The node learns this at the start of the 5 s before its removal, and a report counts for only 4 s, so a standby from before then is reported in time.

**Rejected.** Requiring newer reports. However new, a leader can choose the node just after its last one.

**Elsewhere.** A standby that was full before it voted kept the leader waiting for it, without protection. The same rule now replaces it.

**After a restart** the node had forgotten that it was drained, until it reached the controller. It now keeps that in the empty file `drained`, which 0.2.0 ignores.
`refuse_standby_on_decommissioning_node_that_restarted_without_controller` was an expected failure until then. A node that was resumed while it was down refuses standbys until its first report is answered.

**Remaining window.** A node that has not reached the controller since it was emptied, or since it lost its disk, still accepts a standby. The failure then also needs the leader's report to be lost, and its zone to fail within the 5 s in which it replaces the standby. Closing that needs the nodes' modes in the map.

**Cost.** In a zone of two nodes, draining one leaves the other's shards without new standbys. No format changes, but a standby refuses only from cluster version 6, because an earlier leader would wait for it. No quorum changes: these standbys have no vote yet.

**Tests.** `give_no_vote_to_standby_on_node_that_is_leaving_or_full`, in which the drained node got the vote, and `remove_only_decommissioned_nodes_without_replicas`.
