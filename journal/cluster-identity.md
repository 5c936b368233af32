# One cluster per ID: explicit bootstrap, IDs in certificates, and the inventory

**Problem.** Three known issues of 0.3.0 had one cause: nothing outside the nodes' disks named the cluster.
[Wiped initial nodes founded a second cluster](bugs/wiped-initial-nodes-bootstrap-again.md), [a new client could use it](bugs/command-uses-other-cluster.md), and the
heuristics against that refused some correct clients. Those entries prove that each needs another input. This one adds it.

## Bootstrap

An ID in the configuration alone is worse than none: wiped nodes would found a *twin* with the same ID, which accepts the first cluster's clients and frames.
So the invariant is that **an ID is created on at most one set of disks**.

1. A node creates a cluster only on a request that names its current disk. Only the node with the lowest ID does. The others join as any empty node does,
   and create initial voters only if their disk is the named one.
2. `admin bootstrap` stores the disk IDs in the inventory, durably and under its lock, before it sends that request. It never sends other ones.
3. Once a member answers, it clears `awaits_bootstrap`, and never sends the request again. Rule 2 alone would let a script recreate the cluster on
   snapshots from before the bootstrap, which have the same disk IDs.

A delayed request finds either a member or another disk. The simulator and the scenario harness therefore repeat it for ever, at every node that is joining.
The field's absence means "exists", so a truncated or reconstructed inventory cannot bootstrap.

This replaces the exchange of proposals, consents and nonces. One earlier guard stays, because it covers an outdated copy of the inventory: a node that hears a heartbeat of
an added member refuses the request. An outdated copy, wiped initial nodes and no reachable member still give a twin. That is the assumption about the inventory.

**Cost.** One installation step. If the first node's disk is lost before another has joined, about 0.1 s, the operator must run `admin init` again. No write exists by then.

| Rejected, by reasoning | Why |
|---|---|
| Automatic bootstrap for configurations without `cluster_id` | Those are all existing clusters, so they would keep the bug |
| Automatic bootstrap without TLS | Two protocols, and test clusters would not use the one of real clusters |
| A flag or marker file on the node | A script that sets up a replaced machine repeats it |
| `admin add-node` creates a missing inventory | It would fork the record whenever the path is wrong |

## Clients

With TLS, both ends compare the certificates' `cluster-ID.zonemeta.invalid` before any request, which also covers HTTP and gRPC. A node or a proxy with an old certificate
binds its TLS context to the cluster that it serves, so a renewed client is protected before the nodes are renewed. A reload cannot change the ID.

Without TLS, requiring an ID would break `zonemeta --endpoint ADDRESS` against `zonemeta dev`.

| Option | Why not |
|---|---|
| Read `zonemeta-data/inventory.toml` | It fails for any other `--data-dir`, and a leftover directory makes the command refuse the cluster that runs |
| A per-user file that maps ports to IDs | Hidden state, wrong across users, containers and network namespaces. It would name whichever cluster took the port last, as the endpoint does |
| Every endpoint must confirm | One killed proxy stops every new client |
| The first answer decides | The original bug |

So a client without an ID uses the cluster that *more than half* of its endpoints answer for or are registered in. The argument: its endpoint list is the only statement of its
intent, and a cluster that holds most of those addresses is the one that the list names. A silent endpoint is never counted for the cluster that answers, unless that cluster's registry has it. The two
exceptions of 0.3.0 (half suffice; one proxy or translated address suffices) were the known issue, and are deleted, with the lookup of removed addresses and the separate rules of the command line and the proxy.

What remains: such a client uses another cluster that holds, or has registered, most of its addresses at its start. Without TLS that is on the same host, because nodes and proxies then listen only on loopback. With an old certificate it needs a
second cluster under the same CA, which no node of this release founds by itself. The price is that such a client does not *start* with half of its proxies down, until it gets an ID.

## Compatibility

0.3.0 ignores the extra DNS name, but refuses unknown fields in `node.toml`. So the certificate alone suffices, and `admin add-node` writes `cluster_id` only at cluster version 7.

**Wrong guess.** The first harness kept the test that *isolates* one node and expects no cluster. It failed: the operator's requests do not use the links between nodes. The test now powers that node off.

The benchmark at first wrote certificates with an ID for every server. Nodes of 0.3.0 then chose another ID, and the client refused them, as it should. It now uses such a server's own `admin init`.

## Checks

- On real processes with TLS: a cluster of 0.3.0 was upgraded node by node, had a node wiped, was rolled back, got its inventory, renewed certificates and a fourth node under 0.3.0, and was upgraded to version 7.
  The command lines of both releases wrote after each step, and all 28 records were listed.
- With the comparison of certificates, both comparisons of disk IDs, the joiner's comparison of cluster IDs, the strict majority and the check for an outdated inventory disabled in one build, their eight tests failed.

## Review

A model read the bootstrap and `update_inventory`, and found no defect. On three processes with TLS, `admin bootstrap` refused a node and credentials of another `admin init`, created the cluster, and changed nothing when repeated. After all disks were erased, it refused again, and no node served.
