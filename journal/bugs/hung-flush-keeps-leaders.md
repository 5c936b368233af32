# A node whose flush hangs keeps its leaders

**Found by** an independent model-run test of the core.

**Symptom.** The `fdatasync` of one node's flush thread never returned, while its log still synced. Its four shards refused every put, and `/health` stayed at 200.

**Cause.** A node's health covered only its workers and its log. From a write pressure of 1 a leader admits nothing, and from 1.25 a follower drops entries, but both stayed live.

**Fix.** A node is stalled, and so [down](hung-disk-blocks-restart.md), once its write pressure has been at least 1 for 3 s in which no flush or merge asked the I/O scheduler for a write
(`disk_health.rs`). That needs no knowledge of what blocks, so it applies to a hung manifest, a merge whose read hangs and a table that cannot be created; only the flush was run. While a merge still
makes progress, the node is merely [slow](throttled-disk-keeps-leaders.md), which moves its leaders too.

The rule applies only while two or more peers, and most live ones, are below that pressure. Otherwise full disks or long merges on every node would stop all reads. Once stalled, a node needs only one such
peer to stay so, or a peer's restart would revive it. No stall starts [while a peer has that pressure too](hung-flushes-stop-reads.md). No lease or vote depends on a heartbeat's health, so this affects only availability.

**Cost.** A node that is stalled when another zone fails serves no reads, as with a hung log.

**Tests.** `fail_over_from_leader_with_hung_flushes`, `serve_reads_while_every_quorum_has_hung_flushes`. The reproduction passed (one run).
