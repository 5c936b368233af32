# A zone's loss stopped reads beside a follower without disk space

**Found by** an independent model-run review of [the change that lets such a follower fall behind](full-follower-stops-shards.md).

**Symptom.** A node with 64 MiB had missed 90 MiB, and the cluster took 10 MiB more. After the loss of another zone, 6 of 48 shards had no leader, and a quarter to a half of the gets got `retry_later` until the
disk grew. Before that change all gets were served. If the other node instead returned with an empty disk, 13 shards did not add it, and kept one complete copy.

**Cause.** A new leader must commit an entry, and so must a change of membership. The follower drops appends of missed entries from 32 KiB on, but a leader granted it a tail only from a lag of 1 MiB. Ignoring its disk
moves every shard with writes through that range. With 30 MiB of later writes instead of 10, all gets were served.

**Fix** ([`tail.rs`](../../crates/replication/src/replica/tail.rs)). A follower whose repair is blocked gets a tail from 16 KiB on. The size only chooses between two ways to commit; the conditions for a safe tail are unchanged.

**Wrong guess.** The first runs served all reads, because the script had drained the node that it then stopped.

**Cost.** Such a replica needs a snapshot of changes instead of the log. The shard still refuses writes while its quorum needs the full disk. Before cluster version 6 no node reports a blocked repair, and no follower is left behind.

**Test.** `serve_reads_after_a_failover_to_a_quorum_with_a_blocked_voter`.
