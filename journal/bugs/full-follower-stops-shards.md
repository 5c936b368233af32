# One follower without room for its repair stopped its shards

**Found by** the models that [limited a catch-up by free space](write-burst-fills-small-disk.md) and [kept abandoned data](full-abandoned-disk-refuses-puts.md), as their costs.

**Symptom.** A node with 64 MiB returned after it had missed 90 MiB. Its catch-up filled its disk, and from then on every put and delete got `insufficient_storage`, although two voters had space.
A voter whose disk was full of abandoned data refused puts likewise.

**Cause.** A shard goes by its fullest live voter, so that deletes can free that disk. No delete frees these disks: one has not applied the earlier entries, and the other's space is not in its engine.

**Fix.** The node's heartbeats report two new values of `DiskFullness`, from cluster version 6 on.

1. A leader ignores such a disk and its grants while a quorum of other voters is current ([`flow_control.rs`](../../crates/replication/src/replica/flow_control.rs)).
2. It marks its appends to that voter as paced. The voter drops paced appends that do not fit, and all of them beside abandoned data.
3. The node ranks last as a leader, because a leader cannot drop its own entries.

**Why it is safe.** It changes which writes are admitted, which appends are lost and which voter is preferred. Quorums, votes and the conditions for erasing rows are as before.
The leader alone decides whether a commit needs the voter, so the two cannot disagree and stall a commit.

| Rejected | Why |
|---|---|
| Ignoring the disk only in shards that are behind | The missed entries of one shard fill the disk for all |
| Ignoring every exhausted disk | Deletes exhaust a merely small disk for a moment. Puts would then resume, and leave it behind for good |
| Stopping a catch-up at the level of puts | In a full cluster, a restarted voter could not take the deletes that it has missed |
| Reporting the node as not live | It would stop voting, also where a quorum needs it |

**Result.** In one run each, no write was refused from the eighth second on, against all from the fourth. With more space the node caught up, and `admin verify` passed.

**Cost.** While the disk stays full, all shards of the node fall to two current copies, unless [the planner moves them](full-voter-is-not-replaced.md). If another voter then fails, the shard refuses writes. At first, a new
leader could also [fail to serve reads](blocked-voter-gets-no-tail.md). Acknowledgements of garbage no longer reach a node that has no space for entries. Writes are still refused while a catch-up passes between the two levels, and before `admin upgrade`
(`known_issue_refuse_puts_while_abandoned_data_fills_a_disk_before_the_upgrade`), because a node of 0.2.0 neither decodes the new values nor drops entries.

**Failed attempt for version 5.** A heartbeat of that version can only state a level, so a prototype reported a disk with abandoned data as having room. That test then passed.
But leaders sent every entry, and the node with a 32 MiB disk exited with `no storage space` at the 123rd put of 256 KiB. Dropping those entries is no remedy either: a leader of 0.2.0 would go on
admitting writes while its quorum needs that voter, and they would time out instead of being refused. The prototype was discarded.

**Tests.** `accept_writes_while_missed_entries_exceed_the_disk_of_a_voter`, `accept_puts_in_every_shard_of_a_node_that_the_missed_entries_of_one_have_filled`,
`accept_puts_while_abandoned_data_fills_the_disk_of_a_voter` and `refuse_writes_by_the_disk_of_a_blocked_voter_that_the_quorum_needs`.
