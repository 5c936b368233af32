# A named credential's native client stayed at a node that was cut off

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Each command failed after 5 s if that node was its first endpoint, for as long as the credential's revocation timeout.

**Cause.** A node serves such a client as a proxy does, but never ran the pings after which a proxy refuses requests.

**Fix.** It runs them while it is not ready, once such a client has connected. Constant pings from every node would load a large cluster, and readiness alone would refuse clients during a rebuild.

**Tests.** The rows with `credential-web` of `tools/failover`.

**Independent test.** The first native connection to a node that had been cut off for 8 s put a key in 2.1 s, and later commands in 0.1 s. With two of three nodes lost, a named administrator ran `status` and `admin recover`.
