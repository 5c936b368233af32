# A long revocation timeout did not carry a credential through an outage of the controller

**Found by** a model's reading of the documents.

**Symptom.** Without the controller, a named administrator could not run `status` or `admin recover`. The documented remedy, a longer `--revocation-timeout-s`, helped only on servers that had already had a named caller.
An administrator who first connects during the outage got `retry_later` everywhere.

**Cause.** A server read the credentials only once a caller had a name.

**Fix** ([`directory.rs`](../../crates/http/src/authorization/directory.rs)). Every node and proxy with TLS reads them from its start. Until its first named caller it does so every 2 s, or every 50 ms per node of the cluster if that is longer.
That caller still waits for a new read, so a revocation takes as long as before.

**Cost.** Each such server has a connection to the controller's leader, which gets at most 20 more reads per second from the nodes.

**Test.** `recover_with_a_named_administrator_within_its_revocation_timeout`.

## Why a credential must stop after its timeout

| Execution | At time T |
|---|---|
| X | Zones b and c are destroyed |
| Y | Zone a is cut off. In b and c, `revoke alice` returns, as it must while one zone is lost |

The servers of zone a have the same disks, messages and clocks in both. In Y they must refuse `alice` from T plus her timeout on, so they refuse her in X. An exception for `admin recover` would let a revoked
administrator fork the cluster in Y. The same holds for a controller that waits for a waiver, whose running voters may have lost the revocation with a rollback.

| Option | Why not |
|---|---|
| A longer default, or one for administrators | A revoked credential would work for longer than promised |
| A server stores its copy | After a reboot, no clock shows its age. After a restart of the process one does, but a restarted server promises to accept nothing until it has read the controller's state |
| `revoke` waits for every server | It would not return while a zone is down |
| A majority of all nodes acknowledges a revocation, and renews the copies | It would serve tenants when two of the controller's voters fail in a large cluster, but not X. It needs a second quorum protocol, with its own membership. Not built |

## An independent model-run test

| Run on real processes | Result |
|---|---|
| Two revocations and a narrowing update, while servers without a named caller were idle, paused, or cut off from the controller's leader | 10 s later each server, a proxy too, refused its first request under an old grant, and served an unchanged credential |
| One node of this release in a cluster of 0.3.0, which has no named credentials | Its reads caused no log line on any node |
| 32 first callers at once, with 606 nodes registered | [Some were served after a revocation](first-callers-use-prefetched-credentials.md) |
