# A command used whichever cluster answered first

**Found by** the model that fixed [the same fault in proxies](proxy-starts-with-other-cluster.md), and shown on two clusters by an independent
model-run review. With another cluster's node first in `--endpoint`, all of 20 commands used that cluster.

**Cause.** The first handshake decided.

**Fix.** A command first asks all its endpoints. It uses the cluster of more than half of them. Without a majority, it fails if several clusters answer.

**Cost.** One more handshake per endpoint. If half of the endpoints or more hang, a command starts a fifth of its timeout later, at most 5 s.

**Test.** `run_command_only_in_cluster_of_most_endpoints`.

## The Rust client, and a command that only another cluster answers

Both still used the one cluster that answered.

**Fix** ([`identification.rs`](../../crates/client/src/identification.rs)). A client with several endpoints adopts a node's cluster only by the proxy's rule: most endpoints answer for it, or are or were its nodes.
The registry comes from the node that answers, so a lost zone delays nothing. A command leaves that case to the client, except with the default endpoints, which the user has not named.

**Why the rest cannot be fixed.** In each pair of executions, the client has the same configuration and receives the same bytes.

| It must serve | It must not |
|---|---|
| Most of its endpoints are nodes of its cluster | Another cluster with the same CA has taken over those addresses |
| One of its proxies or translated addresses answers, and the others are down | It leads to another cluster. No cluster has a registry of either |
| One of two endpoints answers, and the other is stale or does not resolve | The one that answers belongs to another cluster |

A node whose registered name does not resolve for the client looks like a translated address.

Refusing the last two would end failover among such endpoints for every new client. `cluster_id` or one CA per cluster tells them apart.
`known_issue_use_other_cluster_from_client_whose_own_proxies_are_down` shows it.

**Cost.** One more handshake and round trip at a client's start, and 1 s if half of its proxies hang. A list of nodes is refused if more than half of it neither answers nor is registered.

That refusal cannot be lifted either. One node answers, and two of three endpoints are silent and unknown to it. Either those two are stale, or they are the client's cluster and the one that answers
is another's. The client receives the same bytes in both executions, and release 0.2.0, which served the first, wrote to the wrong cluster in the second. Counting only names that resolve fails too: the names of stopped pods
do not resolve. `cluster_id` ends the refusal. `known_issue_refuse_new_client_whose_endpoints_are_mostly_unknown` shows both.

**Tests.** `use_no_other_cluster_from_client_or_command_whose_own_is_down`, `use_only_cluster_of_most_endpoints_from_client_even_if_one_of_them_answers`.

That fix [shut out the proxies of 0.2.0](client-refuses-old-proxies.md) at first, and [lists of two or of translated addresses](client-refuses-only-reachable-endpoint.md).

Release 0.4.0 [replaces these limits](../cluster-identity.md) and their `known_issue_` tests.
