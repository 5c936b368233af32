# The Rust client never returned to a restarted proxy

**Found by** an independent model-run test of the clients. With one proxy cut off and the other restarted once, every put failed for the 30 s observed.

**Cause.** A disconnect makes a peer suspect until it answers, and only routes to shards probed suspects. The refusing proxy answered, so it stayed the only responsive one.

**Fix.** `routing/endpoints.rs` owns failover among interchangeable endpoints. A refusal moves the whole client to the next proxy, not only one call, and pings suspect proxies. The refusal of an unready proxy needs no retry token.

**Not built.** Probes in the background: pinging on demand costs nothing while the current proxy serves.

**Elsewhere.** A tester saw no write for 5 to 20 s under TCP resets. After a reset, all calls waited behind one write, and later hops waited for tokens. Now all are repeated once the new connection answers. That is shown in a scripted test only; the run with real resets was not repeated.

**Cost.** If every proxy is unready, a call waits for its timeout, where an empty budget used to fail it early.

**Tests.** `return_to_restarted_proxy_when_other_one_refuses` and `repeat_all_calls_after_each_connection_reset`. Both fail without the fix.
