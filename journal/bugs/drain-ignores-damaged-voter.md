# `admin drain` succeeded although another voter had damaged rows

**Found by** reading, during the model-run fix of [the drain's blockers](drain-done-without-quorum.md). A model-run audit found the two [later cases](#two-cases-that-the-first-fix-omitted).

The drained node can have the only intact copy of those rows, so stopping it makes them unreadable until it returns.

**Cause.** A damaged voter keeps applying entries, so its leader reports it as caught up. No report mentioned damage.

**Fix.** A worker sends `ReportDamage` every second, with the shards whose voters await a repair. For 4 s after each, the controller counts
those shards as having a voter that is behind. That blocks a drain, and keeps an extra copy. It ignores a drained node's reports, so a
node with a failing disk can still be drained. Rows that no voter has are not reported, because no wait would help.

The heartbeat's `is_repairing` needs no new request, and was considered. It is also set while a node warms its cache or receives any
snapshot, so each move would show all shards of its target as under-replicated.

**Cost.** Cluster version 6: one request.

**Tests.** `report_damaged_voter_until_its_repair` and `block_drain_only_while_another_voter_reports_damage`.

## Two cases that the first fix omitted

**Standbys.** A shard with two available standbys had no drain blocker. Its third voter is down, so "a voter is behind" is always true there and was
ignored. Standbys have no rows. The planner's input now names the damaged shards, and they block the drain of a voter that is not down.

**Before `admin upgrade`,** no worker sent the report, because 0.2.0 closes a connection on a request that it cannot decode. Workers now send it at
any cluster version. The client withholds it from a node whose `Hello` has version 5, and no node relays it before version 6.

On real processes, 67 MiB of one voter's tables were overwritten, repair was limited to 1 MiB/s, and another voter was drained and then stopped. One run each:

| Cluster | Before | After |
|---|---|---|
| Six nodes, one zone down | Done after 12 s, with damage left. 137 of 300 keys were readable | Done after 86 s, once repaired. All were readable |
| Three nodes at version 5 | Done after 8 s, with damage left. The third voter served all keys | Done once repaired |

**Cost.** During a zone's outage, rows that both live voters lack block the drain until the third voter answers or is replaced.

**What remains.** Damage that no read or scrub has found is unknown. A voter of 0.2.0 reports no damage, and a controller of 0.2.0 cannot receive it.
At version 5, neither can a controller's leader that the voter reaches only through a relay.

**Tests.** `block_drain_despite_standbys_while_another_voter_reports_damage`, `report_damaged_voter_until_its_repair`,
`send_damage_report_to_no_node_of_version_5` and `relay_damage_report_only_from_version_6`. Each fails without its change.
`known_issue_ignore_relayed_damage_report_at_cluster_version_5` and `known_issue_report_no_damage_to_controller_of_version_5` show the reports that do not arrive.
