# All peers of a node in one zone shared a host

**Found by** a model-run measurement of [600 nodes](../time-600-nodes.md), five per machine.

**How it showed.** After a zone's cut, the shards of two machines had no serving leader for up to 22 s. One had lost 2.5 of its 4 cores. The other was healthy, and reported itself as congested.

**Cause.** The initial map gives a node the four neighbors in each other zone's ring, and that ring was in the order of IDs. `admin init` numbers nodes as they are listed, so neighbors usually share a host.
A node tells its own queue from a peer's by comparing links. With one zone down, all its links led to the slow machine, so neither end found that one congested, and clients were not told to avoid it.
The whole relayed load of that machine also went to one other.

**Fix.** The hosts of a zone take turns in the ring. A voter's candidates for standbys follow the same order, so most of them are peers already. With one node per host, or one host per zone, nothing changes.
Only new clusters get this map, and it uses the host of each address, because no node has reported a `failure_domain` yet. The planner does not consider hosts when it moves replicas.

**Cost.** A host now shares shards with four hosts of another zone, as it does with one node per host, instead of two or three. During an upgrade, nodes that share a host can differ in their second candidate for a standby; that mix was not tested.

**Tests.** `spread_peers_over_hosts_that_run_consecutive_nodes` and `list_nodes_of_the_same_host_or_named_domain_last`.
