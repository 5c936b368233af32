# An abandoned disk that was already full made its shards refuse puts

**Found by** the model that wrote [the removal of abandoned data](abandoned-data-blocks-rebuild.md), as its cost. A scenario showed it.

**Cause.** The leader promotes the replacement of a lost disk while it is still empty, and a shard refuses puts by its fullest voter. The space returns only once every shard has been offered.

**Fix** ([`replacement.rs`](../../crates/replication/src/replica/replacement.rs)). An empty replica on a full disk stays a learner, so the other two voters take the puts.

A replica that is complete, or was promoted before the disk became full, is a voter with a full disk. From cluster version 6 on, [leaders ignore that disk](full-follower-stops-shards.md).

**Cost.** While the disk is full, the shard tolerates no further failure until the replica is complete. At first, such a learner also [kept the abandoned data forever](learner-keeps-abandoned-data.md).

**Tests.** `accept_puts_while_an_abandoned_disk_that_is_already_full_awaits_its_snapshot`.
