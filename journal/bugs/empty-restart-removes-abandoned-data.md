# An empty restart removed the last copies of a shard

**Found by** an independent model-run review of [the restart without objects](shard-without-rows-never-restarts.md), on six processes.

**Symptom.** The identity files of all three voters were damaged, so each abandoned a disk with intact rows. `admin recover --shard` restarted their shards empty,
"because no node has them". The rebuilds then ended, and all three nodes removed their abandoned data. The manual only advised copying it first.

**Cause.** A node's confirmation covered only its current engine.

**Fix** ([`quorum_recovery.rs`](../../crates/node/src/worker/quorum_recovery.rs)). A node with abandoned data refuses, and logs the paths.

**What remains.** No command reads abandoned data. [A recovery from an outdated survivor](recovery-removes-abandoned-data.md) was fixed later.

**Cost.** The operator must move that data first. The command reports only `no_survivor`. The worker lists the data directory for each such request.

**Test.** `refuse_empty_restart_until_abandoned_data_is_moved_away`.
