# Replacing the CA gave nodes each other's certificates

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After node 1 had been replaced by node 4, the documented replacement of the CA produced certificates for nodes 1 to 3.
Nodes 2 to 4 loaded them, refused new connections, and did not restart.

**Cause.** The procedure used `admin init`, which numbers hosts from 1. It also generated [another heartbeat key](added-node-hears-no-peer.md),
and no credentials for proxies.

**Fix.** `admin renew DIR --new-ca NEW_DIR` writes every identity of the existing directory under a new CA, with new keys and the
same configurations and heartbeat key. The procedure now uses it. `admin init` could not be corrected: its arguments do not have the IDs.
A node also [refuses another node's certificate](reload-accepts-unusable-certificate.md).

**Cost.** One option.

**Test.** `keep_identities_configurations_and_heartbeat_key_under_new_authority`.
