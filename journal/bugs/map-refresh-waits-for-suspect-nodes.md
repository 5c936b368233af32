# A client with a stale map asked no live node for 15 s

**Found by** the simulator, with seed 5784 at `ff5a032`. After a zone's outage and a second failure, every put of one client ended with
"connection refused", although its shard was available.

**Cause.** The replicas in the client's map were down, and earlier power losses had left the other nodes suspect. A trace showed four
failed requests for the map, and then none. By the code, the next copy to a suspect node needed a retry token, and the redials kept the
budget empty. The probes for this case run only while no request for the map is in progress.

**Fix.** The [rounds of pings](hung-proxies-after-restart.md), which need no token. With the routing changes switched on only at the
final puts, so that the schedule stays the same, the seed passes. With them off, it fails at the same time as before.

**Cost.** None beyond that fix.

**Test.** `look_up_bucket_while_zone_hangs_after_all_nodes_have_restarted` covers a request for any node while all are suspect, but
not with an empty budget.
