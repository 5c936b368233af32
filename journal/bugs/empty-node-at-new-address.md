# A node with an empty disk at a new address was never admitted

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The replacement of a dead host, with the same node ID, waited forever for the other nodes to admit it.

**Cause.** Members sent their answer to the registered address. Only a member's report changes that address.

**Fix.** A member answers on the connection that the joining process opened, unless the registered process is one of its live peers
([`peer_connections.rs`](../../crates/server/src/network/peer_connections.rs)). Such connections go to worker 0, which answers. They carry
nothing else, and the controller still changes the address of an unreachable process only while the node is down.

**Other places.** Before `admin recover`, lost nodes on new hosts now join too. Without a controller they cannot register their
addresses, so the survivors must list those in `[[nodes]]`.

**Cost.** None. No format changed.

**Test.** `admit_node_with_empty_disk_at_new_address`.
