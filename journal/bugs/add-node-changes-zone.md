# `admin add-node` registered running nodes in other zones

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A recovery of the controller lost the registrations of nodes 7 (zone a) and 8 (zone b). The operator repeated `add-node`
with the hosts in the other order. The command failed, but had registered node 7 in zone b and node 8 in zone a. The planner filled
both, and the loss of zone a then took two voters of 5 of 18 shards.

**Cause.** The command numbered hosts by the recovered registry, and compared the existing directories only after it had registered.
No node compared its configured zone with its registered one, and the controller took over the address of any process with the ID.

**Fix.**

| Layer | Rule |
|---|---|
| Node ([`join.rs`](../../crates/node/src/join.rs)) | It exits when it joins, starts or receives a map change in which its zone is not the configured one. It never applies that change |
| Controller ([`planning.rs`](../../crates/controller/src/planning.rs)) | A node becomes live, and can change its address, only by reporting a map version that includes its registration. So a process that a supervisor keeps restarting gets no replica |
| Controller ([`administration.rs`](../../crates/controller/src/administration.rs)) | It refuses to register a voter of a shard in the zone of another voter |
| Command ([`membership.rs`](../../crates/cli/src/membership.rs)) | It checks the output directory first, gives a host the ID of its directory unless that was decommissioned, and numbers new hosts above all directories |

The report still has no zone. Adding one would have changed the protocol, and would have protected a cluster only after `admin upgrade`.

**Other places.** A zone that is edited in a node's own `[[nodes]]` entry was ignored, and now stops the node. A new host could take
[the ID of a running node](recover-reuses-node-ids.md).

**Cost.** A node whose configured zone was already wrong does not start until that is corrected. An added node counts as live one report
later. No format changed.

**Tests.** `repeat_lost_additions_in_any_order_and_register_nothing_after_an_error`, `stop_node_whose_configured_zone_has_changed`,
`stop_running_node_that_is_registered_in_another_zone`, `ignore_process_until_it_has_applied_its_registration` and
`refuse_to_register_voter_in_zone_of_another_voter`.
