# `admin drain` succeeded although another voter had damaged rows

**Found by** reading, during the model-run fix of [the drain's blockers](drain-done-without-quorum.md). It was not run on real processes.

The drained node can have the only intact copy of those rows, so stopping it makes them unreadable until it returns.

**Cause.** A damaged voter keeps applying entries, so its leader reports it as caught up. No report mentioned damage.

**Fix.** A worker sends `ReportDamage` every second, with the shards whose voters await a repair. For 4 s after each, the controller counts
those shards as having a voter that is behind. That blocks a drain, and keeps an extra copy. It ignores a drained node's reports, so a
node with a failing disk can still be drained. Rows that no voter has are not reported, because no wait would help.

The heartbeat's `is_repairing` needs no new request, and was considered. It is also set while a node warms its cache or receives any
snapshot, so each move would show all shards of its target as under-replicated.

**What remains.** A shard with two available standbys has no drain blocker, even if its other live voter is damaged. Damage that no read
or scrub has found is unknown.

**Cost.** Cluster version 6: one request. Until `admin upgrade`, a drain ignores damage.

**Tests.** `report_damaged_voter_until_its_repair_from_version_6` and `block_drain_only_while_another_voter_reports_damage`.
