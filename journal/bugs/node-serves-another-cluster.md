# A healthy node answered requests from another cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Nodes 1 to 3 were replaced by 4 to 6. Only their data was erased, so after a reboot they formed a new, empty cluster under
the same CA. Node 6 still listed them in `[[nodes]]`. Its disk was replaced, and one request reached it before it had joined. It then
joined the right cluster and answered `/health` with 200, but sent every HTTP request to the empty cluster, where it acknowledged puts.

**Cause.** A node's own clients had all `[[nodes]]` as seeds and no cluster ID. A joining node rejects `GetMap`, so they took the next
seed's map, and that map's cluster ID for later connections.

**Fix.** The cluster ID is now checked for every connection in the handshake, and no longer comes from the map
([`connection.rs`](../../crates/client/src/connection.rs)).

- All clients of a node share the node's ID, and open no connection before the node is a member.
- All clients of a proxy share one ID. The proxy asks every endpoint for it at the start, and exits if they disagree
  ([`identification.rs`](../../crates/server/src/proxy/identification.rs)).
- Any other client keeps the ID of its first handshake.

## Other places

| Place | Finding |
|---|---|
| gRPC, workers' reports, directives, map deltas, the catalog cache, registry exchanges | They use the same clients, so the same check covers them. No message needs its own ID |
| A proxy's threads | Each had its own client, which chose a cluster at its first request, possibly days after the start. Fixed |
| A client with several proxies | Proxies sent no cluster ID, so a client failed over to another cluster's proxy. They send it now, and accept no native connection before they know it |
| Seed connections of any client | Those opened before the first map had no ID, and stayed usable. Pages of one map could come from two clusters. Fixed by the check after the handshake |
| A node with an empty disk | It consented when removed nodes bootstrapped again, even if its own list also named the real members. It now ignores a new cluster that lacks one of its `[[nodes]]` (`join_no_new_cluster_that_lacks_a_configured_node`). If all of its `[[nodes]]` are empty, that is a bootstrap, and nothing on any of them says otherwise |

Two cases were fixed later: [a proxy that starts while its cluster is down](proxy-starts-with-other-cluster.md), and
[a bootstrap beside running members](wiped-initial-nodes-bootstrap-again.md).

**Cost.** A node answers `retry_later` until it has opened its disk and joined; before, it could forward requests through another seed
while `/health` was 503. A hung endpoint delays a proxy's start by 1 s. A Rust client whose proxy is pointed at another cluster must be
restarted, as a direct client already had to be. No format changed: `Hello` had the field.

**Tests.** [`foreign_clusters.rs`](../../crates/cli/tests/end_to_end/foreign_clusters.rs). Each fails with the program of 0.2.0.
