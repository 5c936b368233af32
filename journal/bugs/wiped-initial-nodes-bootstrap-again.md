# The wiped initial nodes of a grown cluster started a second one

**Found by** a model's reading of the bootstrap, and shown on six processes. Nodes 1 to 3 restarted with empty disks while the added nodes 4 to 6 ran.
They formed a new cluster at once, listed no bucket, and acknowledged a creation. Neither cluster accepted the other's connections. An independent model-run test
of the operator's tools found the same with one wiped member whose list named only removed nodes.

**Cause.** A bootstrap needs the consent of `[[nodes]]` only, and the initial nodes' lists lack those that were added later.

**Fix.** A node with an empty disk reads its heartbeat socket, and waits half a second before it proposes or consents. After a heartbeat from a node
outside its list, it takes part in no bootstrap until its restart, and logs the node to add to `[[nodes]]`. Members' connections would show the same, but up to a second later.

**What remains.** If no added node sends a heartbeat to any of them in that time, because all are down, cut off or share no shard with them, the execution is that of a first start.
`known_issue_start_second_cluster_while_added_node_is_down` shows it. Listing an added node in `[[nodes]]` prevents it.

With the same configuration, empty disks and only each other's messages, the nodes must start a cluster the first time, and must not now. So only another input can separate the two.

**Attempt.** A node took part in a bootstrap only with a file `bootstrap` in its data directory, which it removed on joining. That closes the gap: three wiped real processes started no second
cluster beside a registered node that was down. But three new nodes with today's configurations started no first one either, as the argument above requires. Every installation
procedure would need the new step, and one that repeats it for a replaced machine has the bug again. It is not kept.

These inputs were not built:

| Input | Why not |
|---|---|
| A marker beside the configuration | The service cannot write there, and a replaced machine loses it |
| An expiry time in the configuration | It leaves the gap open until then, and for every existing configuration |
| Heartbeats from the cluster to initial nodes without replicas | They would cover drained nodes, but none that is decommissioned or cut off |

**Cost.** A new cluster starts half a second later.

**Test.** `start_no_second_cluster_after_all_initial_nodes_are_wiped`.

Release 0.4.0 [replaces these limits](../cluster-identity.md) and their `known_issue_` tests.
