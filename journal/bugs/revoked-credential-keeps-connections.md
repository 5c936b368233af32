# A revoked credential kept its connections

**Found by** an independent model-run review of the documented assumptions.

**Symptom.** Its requests were denied, but its connections stayed open and counted toward the limits that all tenants share.

**Cause.** Only requests were checked.

**Fix.** A connection closes 2 s after its server knows of the revocation, once its requests have ended. A waiting `read_changes` ends at once. A new connection moves to a separate limit of 64.

**Rejected.** Closing at the handshake. A client would report a lost connection and retry, instead of `permission_denied`.

**Cost.** An HTTP or gRPC request that runs for 7 s after the revocation loses its response.

**Test.** `close_idle_connections_of_a_revoked_credential`.
