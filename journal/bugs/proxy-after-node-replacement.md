# After nodes were replaced, a proxy refused all native calls

**Found by** an independent model-run test of the clients. It served HTTP from the new nodes, but `/health` stayed 503.

**Cause.** The ping client sent no request to a shard, so nothing refreshed its registry.

**Fix.** Each ping requests a refresh of the map. Following redirects would not be enough: none reports the replacement of a follower.

**Elsewhere.** An idle thread of the proxy kept its old registry too. The proxy now passes the ping client's map to every thread when the nodes change. An idle direct client still needs one of its endpoints or known nodes to exist.

**Cost.** One page of the map per proxy every 1.6 to 10 s.

**Tests.** `learn_of_replaced_followers_through_pings_and_pass_them_to_idle_client`, which fails without the refresh.
