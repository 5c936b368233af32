# The Rust client never returned to a restarted proxy

**Found by** an independent model-run test of the clients. With one proxy cut off and the other restarted once, every put failed for the 30 s observed.

**Cause.** A disconnect makes a peer suspect until it answers, and only routes to shards probed suspects. The refusing proxy answered, so it stayed the only responsive one.

**Fix.** `routing/endpoints.rs` owns failover among interchangeable endpoints. A refusal moves the whole client to the next proxy, not only one call, and pings suspect proxies. The refusal of an unready proxy needs no retry token.

**Not built.** Probes in the background: pinging on demand costs nothing while the current proxy serves.

**Elsewhere.** A model-run test saw no write for 5 to 20 s under TCP resets. After a reset, all calls waited behind one write, and later hops waited for tokens. Now all are repeated once the new connection answers. A [later run](#real-resets) used real resets.

**Cost.** If every proxy is unready, a call waits for its timeout, where an empty budget used to fail it early.

**Tests.** `return_to_restarted_proxy_when_other_one_refuses` and `repeat_all_calls_after_each_connection_reset`. Both fail without the fix.

## Real resets

One Rust client with 32 callers put keys with `if_absent` for 40 s, on three nodes and a busy machine. The kernel reset its connections, through an nftables
`reject with tcp reset` on a random share of the packets, or through `ss -K`. The table has the longest time without an acknowledged put, in one run each.

| Endpoints and resets | Client before the fix | With it |
|---|--:|--:|
| One proxy, all connections every 0.1 s | 0.06 s | 0.07 s |
| One proxy, 2% of packets | 0.10 s | 0.14 s |
| Two proxies, 10% | 0.82 s | 0.19 s |
| Two proxies, 25% | 4.1 s, and 31 `outcome_unknown` | 3.8 s |
| The nodes, all connections to them every 0.5 s | 0.05 s | 0.04 s |
| The nodes, 2% of all TCP packets to them | 1.2 s | 0.91 s |

No other put failed, and each acknowledged one was read back with its version. The reproducing script was not found, and this one does not reproduce its 5 to 20 s with the earlier client either.

## A proxy that has never reached a cluster

Since 0.4.0, the reproducing script failed in its setup. Its client has neither TLS nor a cluster ID, and its second proxy has only a dead endpoint. One of two endpoints is not the
[majority](../cluster-identity.md#clients) by which such a client chooses its cluster, so it served no call.

Only ignoring the second proxy would serve that client, and no rule can do so safely. In these two executions, the client has the same configuration and receives the same bytes:

| First endpoint | Second endpoint | The client must |
|---|---|---|
| Its own proxy | Its own proxy, which has reached no node | Use the first |
| A proxy of another cluster | Its own proxy, restarted while its cluster is down | Not use the first |

The rule therefore stays, and `use_no_other_cluster_from_client_whose_own_proxy_has_reached_no_node` has the second execution. A certificate from 0.4.0, or `--cluster-id` at the proxy or the client, tells them apart.
With `--cluster-id` at the second proxy and no other change, the script passed: the first put after the restart succeeded, as did all 8,303 of the rolling restart.
`test_s3_proxies.py` and `check_rolling_restart.py` in `examples/s3-gateway/tests` have its two cases.

A model that did not write this argument checked it by reading, and agrees: the client cannot tell the two executions apart, and the test asserts the second. The original script is not fixed, and such a client needs a cluster ID.
