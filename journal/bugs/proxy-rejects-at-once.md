# A client stayed with a proxy that answered `retry_later` at once

**Found by** a model-run review of the proxy failover, and reproduced in a client test.

**Cause.** The client left a proxy that shed load, or at which an operation had used half of its timeout. A proxy whose own window or
`max_outstanding_bytes` is full fails an operation at once, so its callers stayed although another proxy could serve them. On 75 nodes, all outages
above 2 s had been [refusals by one proxy's window](../large-clusters.md).

**Fix.** Any `retry_later` or `outcome_unknown` from the current proxy directs later calls to the next. The failed operation is not repeated,
so an overloaded cluster gets no further requests.

**Cost.** While the nodes are overloaded, clients rotate among their proxies and connect to all of them.

**Test.** `leave_proxy_whose_own_client_rejects_operations_at_once`, which failed before.
