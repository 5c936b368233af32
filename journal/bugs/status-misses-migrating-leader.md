# `status` showed no leader for a shard that was changing its worker

**Found by** the author of migrations between workers, by reading. It was reproduced only in a client test.

**Cause.** The client asks a node's workers one after another. A replica that moves from a worker that has yet to answer to one that has answered is in no list.

**Fix.** If a shard seems to have no leader, and a voter of several workers has not listed it, the client asks that node's workers once more.

**Rejected.** Taking the leader from the followers' answers: they name a leader whose node is live, even if that has lost its replica.

**Elsewhere.** A repeated replica changes nothing, because `status` takes the highest term. `admin verify` restarts the shard's verification.
`admin recover` inspects a shard that seems leaderless through its owner, and then finds its quorum.

**Cost.** While a shard has no leader and a voter lacks its replica, `status` takes one more round trip.

**Test.** `report_leader_that_migrates_to_a_surveyed_worker`, which failed before.
