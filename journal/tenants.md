# Named credentials

## Problem

In the adoption trial of 0.3.0, one read-write certificate deleted objects in two tenants' buckets, nothing was logged, and revoking it meant a new CA.

## Where the limit is enforced

| Option | Verdict |
|---|---|
| Check each shard request in the worker | Rejected. Those requests have bucket IDs and ranges, no names. It needs the catalog on the hot path, a rule for each of about 40 shard, control and node requests, filtered maps and catalog pages, and all of it again for operations in frontends |
| Signed capabilities per bucket ID, as the write signature | Rejected. It changes the positional hot-path messages, and revocation still needs a list |
| A node serves a named certificate as a proxy does | Chosen. The handshake thread moves the socket to a frontend thread, and the client learns it from `Reply::Proxy`. One function authorizes every interface, and the workers never see such a caller. It costs native tenants one hop |

`Role::Named` is the lowest role and permits nothing, so code that looks only at a certificate's role denies it. `Operation::find_scope` and the list of open HTTP paths deny what they omit.

My first guess was that the table's `Target` column is the scope. It is not: the checksum of a token only detects accidents, and three of them carry a bucket ID that the client task trusts. With the name of bucket A and the ID of B, a partition scans B or reads its changes, and a garbage ID acknowledges B's garbage. The frontend now checks the ID against the name's catalog entry, once per bucket and process. An HMAC in the tokens would need a secret on proxies and clients, and would invalidate stored partitions. The end-to-end test forges all three.

Holds are denied. Their names and their limit of 1,024 are shared, and every shard stores each, so a tenant could block the backups.

## What the certificate states

| Option | Verdict |
|---|---|
| Buckets in the certificate, and a deny list | Rejected. A new bucket needs a new certificate, the revocation of a mistyped name succeeds silently, and nothing can list who has access |
| Files with a revocation list on each host | Rejected. Nothing bounds when the last host has it |
| Only a name, and the grant in the controller | Chosen. Rows are never removed, so a copy follows them by version, and a revocation cannot be missed or undone by a delayed duplicate |

0.3.0 finds no identity in `credential-NAME.zonemeta.invalid`, and refuses the handshake. A second name beside the role would have been ignored there, and the certificate taken as unlimited.

## Without the controller

A bound on revocation and service without the controller exclude each other. The copy is a lease, counted from the start of the read on `CLOCK_BOOTTIME`, so a paused or partitioned server fails closed. That makes the controller's quorum a dependency of tenants, which the data path otherwise avoids, so the length is a property of each credential. Copies are not stored: a stored one could not be trusted after a restart anyway. A virtual machine whose clocks stop during a pause serves its old copy until its next read, which starts within 2 s.

Each process that has seen a named certificate reads every 2 s: 300 requests per second at 600 nodes, by calculation. Other processes send nothing.

Connections are not closed at a revocation. That would turn accepted writes into unknown outcomes, and the caller could connect again.

## Measurements

Six TLS nodes and one proxy on two cores of a busy machine, with open HTTP connections to all seven.

| Case | Result |
|---|---|
| From the return of `revoke` to the last refusal, 10 trials | 0.35 to 1.95 s, median 1.3 s |
| The proxy is paused, the credential revoked, and a request waits in its socket when it resumes after 10 s | `retry_later` |
| The zone of the controller's leader is paused for 13 s | No failed lookup |
| Two voters of the controller are paused for 13 s | `retry_later` from 9.2 s on with the default timeout. No failure with 600 s, or with a role's certificate |
| A proxy of 0.3.0 | Refuses the handshake on both ports |

The first audit log had 11 lines for one split and over 60 for one bootstrap, because clients poll them. Equal requests of a connection now share a line for a second, which leaves one for the split. A bootstrap opens a connection for each poll, and keeps its lines.

The independent check found a leak that I had missed, because I had examined only requests: `list_partitions` cut at the starts of shards, which can be split keys of another tenant. It now cuts at the bucket's own positions.

The cost for certificates with a role is not measured by itself. Each request gains a test of an `Option` and a match on its variant, with no allocation, lock or clock read.
