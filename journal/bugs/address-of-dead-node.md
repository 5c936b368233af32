# Clients took one node's answers for those of a dead node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Node 1 was down, and node 3 moved to its address. A host name that still resolves to a reused IP address has the same effect.
`admin verify` printed node 3's digest as that of node 1, and exited with 0. `admin recover` counted node 1 as reachable, and planned a
voter on it. `status` listed a node that had never run as the controller's leader, because its address was an alias of another node's.

**Cause.** No reply names its sender, so a client attributes it to the node that it has dialed. The handshake compared the cluster ID, but
not the node ID. Reads and writes were not affected: any node may receive them, and only a leader answers.

**Fix.** A connection whose `Hello` has another node ID ends before it sends a request that inspects or changes its receiver
([`connection.rs`](../../crates/client/src/connection.rs)), so the dead node counts as unreachable. `admin upgrade` already made this check.

**Failed attempt.** Refusing every such connection is simpler. But a client drops the seeds that its map lists, so one that was idle while
all its hosts were added again under new IDs would never have fetched another map.

**Cost.** Such a request closes a misdirected connection, whose other requests are repeated. No format changed.

**Test.** `send_only_routed_requests_to_other_node_at_registered_address` in [`sockets.rs`](../../crates/client/tests/sockets.rs).
