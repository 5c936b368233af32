# An independent trial of tenants, diagnosis, containers and clients

A model that wrote none of this code used each feature from its page, and tried to exceed a limited credential as an authenticated user.
The cluster had six TLS nodes and three proxies, one of each role, on two cores of a busy machine, with its data on tmpfs.
The limits, revocation and zone-loss trials ran on `5320919e` and on a build from ten minutes before it. The audit, reused-name, certificate, diagnosis and old-proxy trials ran only on the earlier build.

**No request read or changed another tenant's data.**

## Findings

| Finding | Action |
|---|---|
| The page said that one denied request fails its whole batch. The native and Go clients send each request by itself, so `zonemeta call batch_put_objects` committed the put in the tenant's own bucket | The page states both rules. A batch is not atomic anyway, and the native protocol has no batch to authorize |
| The page recommends named administrators, but without the controller's quorum their `status` and `admin recover` fail with "is overloaded" | Both pages say to keep the role's certificate. A native refusal carries no text, so the client's message now lists its three causes |
| A unary error of the Go client had its code twice, and `errors.Is` had no target for a revoked credential | Fixed, with a test |
| The container page had no way to issue a credential | Added. The command also works with a directory that has only `ca/` |
| When a proxy's role is the lower one, the denial calls it "the certificate's role" | It now says "the proxy's role" |

## Limits

143 cases ran over HTTP, unary gRPC, `StreamCalls` and the native protocol, where each has the operation, on a node and on two proxies: 1,422 requests.
The tenant's bucket had 1,024 stripes, and its name was a prefix of the other's, whose shards were split at eight of its keys.
Each answer, and each token in it after decoding, was searched for the other's name, keys and blob IDs. The other's versions, uploads and garbage were equal before and after.

| Attempt | Result |
|---|---|
| Each operation on the other bucket, on a prefix of the own name, and on an absent bucket | The same denial, so existence does not show |
| Own name with `/../`, NUL, a comma, a space or capitals | Refused |
| The other's request ID in a lookup or a write, and its UUID with the own bucket | Denied or invalid; `not_committed` for the UUID. The other's pending write still committed |
| The other's upload ID under the own bucket | `no_such_upload` |
| The other's garbage IDs, also with checksums for the own name | Invalid, or no effect |
| Partitions of the other and of all buckets; the own name with the other's ID; the own ID with the other's range | Denied; `no_such_bucket` or own rows; no foreign row |
| The other's continuation tokens and cursors, also with new checksums, IDs and positions | Invalid, or own rows |
| Holds, also the ID of an administrator's hold on the own bucket; status, placement, hot keys, metrics, the dashboard; paths with `..` | Denied, or 404 |
| `admin` commands, including an update of the own credential | Denied. `admin bootstrap` with a copy of the inventory says that the cluster exists, and changes nothing |
| A deleted and recreated name | As documented. After an update removes the name, old and new partitions are denied |
| Versions and IDs of 2^53 − 1, request IDs 280 s ahead, and sizes whose sum exceeds 2^64 | The neighbour's versions and times did not jump, and no node stopped |
| A certificate with a name and a role, a name in capitals, or a role signed by the tenant's own key | Refused in the handshake |
| Nodes of 0.3.0, a mixed cluster, and a proxy of 0.3.0 after the upgrade | Closed connections, and `retry_later` from new nodes before `admin upgrade`. The limits hold after it |

The first run reported leaks that were the check's own error: a denial repeats the bucket name from the partition that the caller has sent.

## Revocation and faults

Each trial had 16 callers, one per interface on three nodes and a proxy, and six `read_changes` that waited. A change was written 10 s after the command, and none of those returned it (checked on the earlier build only).

| Case, one trial per build | Start of the last served request, after the command had returned |
|---|---|
| `revoke` | 1.90 and 1.93 s |
| `update` to another bucket | 1.95 and 1.90 s |
| The controller's leader is killed just before | 1.30 and 1.28 s |
| The controller's leader is killed just after | 1.92 and 1.90 s |
| A node and the proxy are killed before, and started after | 1.96 and 1.95 s, and they denied it afterwards |

The zone of the controller's leader was killed four times and paused four times for 15 s, under puts over HTTP and streams. None failed.

| Measure | Named credential | Role's certificate |
|---|---|---|
| Longest gap between puts | 0.42 to 0.50 s | 0.42 to 0.49 s |
| First put at a proxy that had seen no named credential | 0.69 to 0.75 s | 0.01 to 0.37 s |

So only a server's first tenant waits for the controller's election. A tenant's `changes --follow` received all 863 changes once through three restarts and two pauses of its endpoints.

## Audit log

17 administrative commands each had one line with their caller: as `administrator`, as a named administrator on a node, and through a proxy, which adds its own. So had the creation and release of holds.
Newlines, quotes, terminal escapes, U+2028 and U+202E in bucket names and keys were escaped, and forged no line. Denied requests have none.
The lines of `admin waive` and `admin recover` were not seen, because neither had anything to do.

## The other pages

| Page | Result |
|---|---|
| Diagnosis | `admin top` reported 881.4 reads and 86.9 writes per second for an offered 881.0 and 86.9, and named a paused node after 2 s. Both kinds of slow line appeared during failovers |
| The dashboard in Chromium, with the runbook's PKCS #12 file | Hot keys for the administrator, none for read-only, a denial for a tenant. A tenant's key with HTML and escapes stayed text there and in `admin top` |
| Containers | The page's `admin` commands, `envsubst` and `pytest tools/containers` pass. No `docker` or `kubectl` command was run |
| Go, imported by a new module | `go mod tidy` could not run, because no module proxy was reachable. With Debian's packages, 9,612 conditional puts with lookups passed through a paused zone and a killed node. The slowest took 2.3 s |
| asyncio, in a new virtual environment | 8,607 of them passed through the same faults. The slowest took 0.46 s. Both clients and a feed reader stopped with `permission_denied` within 1 s of the revocation |
| Stubs of `grpcio-tools` beside the installed package | Both import, in either order |

Not tried: a network partition, a controller recovered from a lost quorum, a native client with hand-written frames, and Grafana.
