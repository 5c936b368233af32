# A reload replaced working credentials by unusable ones

**Found by** an independent model-run test of the limits.

**Symptom.** A running node's certificate and key were replaced by a client's, by another node's, by another cluster's, or by expired
ones. The node logged "reloaded the TLS files", and every new connection to it failed.

**Cause.** The reload accepted any certificate that parsed and matched its key. Only the start checked the identity, and nothing
checked the chain or the dates.

**Fix** ([`tls.rs`](../../crates/transport/src/tls.rs)). A node's new certificate must have its ID, a proxy's must be a proxy's, and a
client's must be a client's. The CA file beside it must verify it at the current time, for a node or proxy also as a server. Refused
files are checked again every second, so one that is not valid yet is loaded once it is.

The chain is not checked if the credentials in use fail the same check. They are then either useless already, or meant to be verified
by a CA that their owner does not trust itself, which a client may do.

**Other places.** Proxies and Rust clients use the same code.

**Cost.** A certificate of a new CA takes effect only once `ca.pem` has that CA, which is the documented order.

**Test.** `keep_credentials_when_replacement_has_another_identity_or_authority`.
