# A drain or decommission named faults on a healthy cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Draining the controller's leader printed "no live majority of voters", for which the manual suggests `admin recover`. A decommission also printed
"every other active node of the zone is down". A drain counted each shard without a report among the node's leaders.

**Cause.** A new leader of the controller has heard from no node, and the blockers took every node that is not live for down.

**Fix.** These causes need nodes that are known to be down. A voter that has yet to report still delays a drain, as `needed_for_quorum`, whose text now says so.

**Tests.** `name_no_fault_of_nodes_with_unknown_health` and `describe_unreported_shards_apart_from_the_leaders_of_a_drained_node`.
