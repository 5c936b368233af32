# A proxy did not start serving while half of its endpoints were decommissioned

**Found by** the model that [fixed a proxy's choice of cluster](proxy-starts-with-other-cluster.md), as the cost of that fix.

**Symptom.** The proxy stayed unready, and logged the endpoints that "do not answer and are not registered".

**Cause.** More than half of the endpoints had to answer for one cluster or be in its registry. The registry drops a decommissioned node, so its address looked like that of another cluster that is down.

**Fix.** The controller keeps the addresses of removed nodes in rows of their own, and derives those of initial nodes from the bootstrap map. If the registry does not confirm a majority, the proxy
asks for them with `ListRemovedAddresses`, and counts them too. Both need cluster version 6.

**What remains.** Such a proxy needs the controller to start. Nothing records the address of a node that was both added and removed before `admin upgrade`. If a cluster takes over most of another's former
addresses and is down, a list that also names a live node of the other is a correct list for that one, and no rule can tell the two apart.

**Tests.** `start_proxy_when_half_of_endpoints_are_decommissioned` was the expected failure. `store_addresses_of_removed_nodes_from_version_6_on` checks the rows across a change of leader.
