# Stalled connections denied large reads, and one client could take all connections

**Found by** a model-run review of the [interfaces](../interfaces.md).

**Symptom.** At `memory_mib = 256`, three HTTP connections that did not read their batches made the node refuse large reads for 59 s. One client with 300 sockets
locked every other out of a node with a limit of 256.

**Cause.** An unread response kept its share of the node's budget, and its request's permit, for 60 s. Connections were counted only in total.

**Fix.**

- While either budget is nearly exhausted, a connection that has made no progress for 3 s is closed. The first measure of progress [closed slow readers too](slow-readers-closed-as-stalled.md).
- One address and role may hold eight times the number of free connections ([`connection_limit.rs`](../../crates/server/src/network/connection_limit.rs)), on nodes and proxies, on both interfaces.

**Result.** Large reads were served again after 2.9 s, and the other caller connected.

**Rejected.** Admitting one response per connection beyond the budget: 16,384 connections would hold 256 GiB.

**Cost.** Callers behind one address get eight ninths of the limit. A paused client can lose its connection, and with it the answers to its writes.

**Tests.** `admit_other_callers_while_some_open_all_the_connections_that_they_can`, `keep_a_slow_connection_that_reads_while_the_budgets_are_short`, and
`admit_large_reads_after_closing_the_connections_that_stall`. The last replaces an expected failure that demanded the admission at the instant of the stall, when a stalled
connection cannot be told from one that reads. `refuse_only_large_reads_at_the_limits` requires the refusal at that instant.

## A client that kept opening new ones

**Cause.** Closing stalled connections takes 3 s, and the budgets knew only connections. New ones refilled the budget of responses as fast as it was freed. By reading, the same
held for the budget of request bodies and for the 32,768 requests in progress, which eight HTTP/2 connections can take. That refused every request, not only large ones.

**Fix** ([`shared_budget.rs`](../../crates/http/src/shared_budget.rs)). All three budgets also count each address and role, which gets seven eighths. The response to a write cannot be refused, so
a caller can exceed its share. The excess does not count toward the node's total.

**Cost.** A single caller gets less: at `memory_mib = 128`, 4 MiB of large bodies at a time instead of 8.

**What remains.** Two callers together can fill a budget until their connections are closed, and callers with one address and role cannot be told apart. A rule like that for connections
would admit a response of 16 MiB for each further caller. A proxy's native interface has [its own budget](unread-responses-end-proxy.md).

**Tests.** `admit_large_reads_while_another_client_keeps_opening_stalled_connections` was an expected failure with one anonymous caller. It now gives the reader another address, and requires all
of its reads instead of half. Also `admit_large_reads_while_another_client_exceeds_the_budget_with_writes` and `admit_other_callers_while_one_holds_all_the_bodies_that_it_can`.

## An attempt for one address and role

Such callers differ only in whether they read, so the node would have to close stalled connections sooner. With the expected failure's 14 new connections per second:

| Closed after no progress for | 3 s | 1 s | 250 ms |
|---|--:|--:|--:|
| Reads admitted, of 100 | 9 | 27 | 100 |

**Not kept.** At 250 ms, every client that reads less than 1 MiB/s would lose its connection, and with it the answers to its writes, which [was a bug before](slow-readers-closed-as-stalled.md). One TCP retransmission would do the same.
A client that opens connections faster would still fill the budget. Until its first progress, a slow reader cannot be told from a stalled one.

## The fix for one address and role

The short timeout applies only to a caller that has [lost a connection](../../crates/transport/src/stall_history.rs) to the long one in the last 10 s, and it demands the same rate: 16 KiB in 200 ms. A proxy's native interface shares that history.

**Cost.** While the budget stays short, a retransmission can close another connection of that address and role. The first 3 s of refusals remain, and so do refusals beside a client that fills the budget within 200 ms.

**Tests.** `admit_large_reads_while_their_own_client_keeps_opening_stalled_connections`, the former expected failure, and `close_further_stalled_queues_of_a_caller_sooner`.
