# After rolling restarts, a zone's loss made a proxy unready

**Found by** an independent model-run test of the clients. `/health` was 503, and native calls were refused, until 16 s after the loss.

**Cause.** Restarts had left every node but one suspect in the proxy's ping client. When that one hung, each ping tried the nodes in order, for 1 s each, and never left the lost zone.

**Fix.** The [rounds of pings](hung-proxies-after-restart.md) also apply to nodes, and [readiness is a read of a shard](proxy-in-isolated-zone.md), which has the failover of ordinary requests.

**Elsewhere.** An idle direct client's bucket lookup took the same path.

**Cost.** None beyond those fixes.

**Tests.** `look_up_bucket_while_zone_hangs_after_all_nodes_have_restarted`, which fails without the fix.
