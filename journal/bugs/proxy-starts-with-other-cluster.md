# A proxy that started while its cluster was down served another one

**Found by** the model that fixed [the same fault in nodes](node-serves-another-cluster.md). One of the proxy's endpoints belonged to another
cluster, which alone answered. The proxy served that one until its restart.

**Cause.** The first answer decided, and silent endpoints counted for nothing.

**Fix.** More than half of the endpoints must answer for one cluster or be in its registry, by address or by what that resolves to. Until then the proxy
is not ready and logs the others. It still starts with a single live node. Requiring all endpoints was rejected: one decommissioned node in the list would stop every start.

**What remains.** If most endpoints belong to the other cluster and the rest are silent, the execution is that of a correct list with a few removed
nodes. [The command line](command-uses-other-cluster.md) was fixed later, in part.

**Cost.** A proxy does not start while half of its endpoints or more are silent and unregistered, unless they were [decommissioned](proxy-with-decommissioned-endpoints.md).

**Tests.** `serve_no_other_cluster_from_proxy_that_starts_while_its_own_is_down`, `start_proxy_while_most_of_its_endpoints_are_down`.
