# After a recovery, `admin add-node` reused the ID of a running node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A recovery of the controller lost the registration of node 7 in zone b. The next `add-node`, for zone a and with another
output directory, assigned ID 7. The running node took its address back, got voters of zone a, and zone b then held two voters of six shards.

**Cause.** The next ID came from the controller's registry alone.

**Fix.** The command also reads the registry of every node that is up. A recovery removes nothing from those. New hosts get IDs above
them, and a host that is in one keeps its ID and must keep its zone. If no running node knew the lost one, its ID can still be assigned
again, but [it then cannot vote under another zone](add-node-changes-zone.md).

Skipping IDs at each recovery, as for shards, was rejected: there are only 65,535, and the lost nodes need their own IDs back.

**Other places.** Until they are [added again](lost-registration-blocks-repair.md), lost nodes are missing from `admin plan`, and their shards
[block a drain](drain-done-without-quorum.md). A lost decommission leaves a registered node without replicas, and must be repeated, as
the recovery's output says.

**Cost.** `add-node` sends one request to each live node.

**Test.** `skip_id_of_node_that_only_the_maps_of_other_nodes_have`.
