# Containers, probes and the boot marker

## Problem

A model that evaluated 0.3.0 as an adopter could not run it on Kubernetes: with TLS, both health paths need a client certificate, which an HTTP probe cannot send.
There was no image, and the documents did not say which kind of volume keeps the [boot marker](boot-marker.md).

## Probes

| Option | Verdict |
|---|---|
| An `exec` probe that runs the command line with the node's certificate | It starts a process every 2 s inside the node's CPU quota |
| Optional client certificates on the HTTP port | Every route would then have to refuse anonymous callers, and a mistake would expose the API |
| A plain listener on the frontend's threads | A round of their scheduler takes 100 ms or more under overload, and overload must not cause a restart |
| **A plain listener with two routes, on its own thread** | Chosen. A connection counts as an unfinished handshake, so the existing limits bound it |

Behind 2,000 silent connections, one probe took 3 s, and the process held 512 of them.

Liveness is the existing `/health/live`, which passes until a worker has reported once and then stopped for 30 s. A startup probe on `/health` would restart a rebuild.
The headless Service publishes unready pods: otherwise a new node has no name, no peer sends it a heartbeat, and it never becomes ready.

## The marker's volume

| Volume | Container restart | New pod, same host | Verdict |
|---|---|---|---|
| The container's `/dev/shm`, the default | Depends on the runtime | Lost | Its lifetime is not specified |
| `hostPath` in `/run` | Kept | Kept | The `restricted` standard forbids it, and it needs a privileged step for its owner. It also leaves a marker on every former host, the one case that [a waiver makes unsafe](boot-marker.md#a-waiver-on-another-host) |
| **`emptyDir` in memory** | Kept | Lost | Chosen. An upgrade by deleting pods counts as a reboot, which waits for nothing while all zones run |

## One StatefulSet per node

A StatefulSet per zone mounts one Secret in all its pods. With the list of nodes in each configuration, that Secret reaches its 1 MiB at about 60 nodes per zone, by calculation.
It can also remove only its highest ordinal. One per node takes `node-N/` of `admin init` unchanged; three options of `zonemeta node` supply the container's paths.
`OnDelete` is needed in both designs, because StatefulSets roll independently.

## Wrong guess: a ready node has restored the redundancy

The first test moved node 1 to a new address, waited for `/health`, and killed node 2. In 2 of 5 runs every shard then waited for node 2, with nodes 1 and 3 at 200.
The likely sequence: node 2 resolved the new address first, and passed on the state that node 3 had delegated, so node 1 was ready. Node 3 had not yet revoked its suspension of the link, and node 2 was its only arbiter.
That is a listed wait, and loses nothing. But a DNS cache of 30 s makes the window long enough for a drain of hosts to hit it.

| Option | Verdict |
|---|---|
| The readiness probe starts after 40 s | The first remedy. It delays every restart, and does nothing outside Kubernetes |
| `/health` waits for every link | A node would stay unready beside any dead peer, and so during a zone's outage |
| Peers send heartbeats to the source address of those that they receive | Not built. It bypasses the registry, which decides between two processes of one node |
| **`/health` waits for each peer that has completed a handshake** | Chosen (`liveness/first_contacts.rs`). The moved node's own dials succeed at once, so they tell a peer with a stale address from a dead one |

The wait ends 0.5 s after the peer's first heartbeat, which leaves time for its revocation. That is a margin, because no message reports the revocation to the moved node.
It applies only before the first readiness and for 60 s, so blocked heartbeats cannot keep a node unready for ever. The simulator models neither handshakes between nodes nor names, and does not run this rule.

The test now keeps node 3's hosts file stale for 8 s, requires 503 meanwhile, and kills node 2 as soon as node 1 is ready. Without the rule, node 1 was ready early in 4 of 6 runs, and each time a put then failed after the kill. With it, the test passed 10 of 10 runs.
