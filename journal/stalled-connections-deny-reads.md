# Stalled connections denied large reads, and one client could take all connections

**Found by** a model-run review of the [interfaces](interfaces.md).

**Symptom.** At `memory_mib = 256`, three HTTP connections that did not read their batches made the node refuse large reads for 59 s. One client with 300 sockets
locked every other out of a node with a limit of 256.

**Cause.** An unread response kept its share of the node's budget, and its request's permit, for 60 s. Connections were counted only in total.

**Fix.**

- While either budget is nearly exhausted, a connection that has made no progress for 3 s is closed. The first measure of progress [closed slow readers too](slow-readers-closed-as-stalled.md).
- One address and role may hold eight times the number of free connections ([`connection_limit.rs`](../crates/server/src/network/connection_limit.rs)), on nodes and proxies, on both interfaces.

**Result.** Large reads were served again after 2.9 s, and the other caller connected.

**Rejected.** Admitting one response per connection beyond the budget: 16,384 connections would hold 256 GiB.

**Cost.** Callers behind one address get eight ninths of the limit. A paused client can lose its connection, and with it the answers to its writes.
A client that keeps opening new stalled connections can still keep the budget full.

**Tests.** `admit_other_callers_while_some_open_all_the_connections_that_they_can`, `keep_a_slow_connection_that_reads_while_the_budgets_are_short`, and
`admit_large_reads_after_closing_the_connections_that_stall`. The last replaces an expected failure that demanded the admission at the instant of the stall, when a stalled
connection cannot be told from one that reads. `refuse_only_large_reads_at_the_limits` requires the refusal at that instant.

**Still open.** `known_issue_refuse_large_reads_while_a_client_keeps_opening_stalled_connections` shows what remains, and is expected to fail.
