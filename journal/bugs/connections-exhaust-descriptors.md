# Unauthenticated connections stopped a node

**Found by** an independent model-run test of the limits. With `RLIMIT_NOFILE` at 1,024, 512 silent connections to each port made the log fail
with "Too many open files".

**Cause.** Each listener allowed 512 handshakes whatever the limit.

**Fix.** Handshakes get a sixteenth of the limit. Tables, peers and the node's own clients have no fixed number, so shares alone reserve nothing: a listener
also closes any socket whose descriptor is in the last eighth. The kernel assigns the lowest free one, so that needs no count.

**Elsewhere.** Nodes' own clients were exempt from the limit of 16,384 connections, but counted toward it, so 600 nodes of 32 workers would have
locked out all others. They no longer count. That was found by reading, and not run at that size. Without TLS they cannot be told from other clients.

**Cost.** Under a limit below 8,192, a burst of connections waits longer in the backlog. Tables that alone exceed the limit are in [tables-exhaust-descriptors.md](tables-exhaust-descriptors.md).

**Tests.** `keep_descriptors_for_the_log_while_handshakes_stall`, `leave_the_whole_limit_to_clients_however_many_nodes_are_connected`.
