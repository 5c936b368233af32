# A leader drops the requests that a follower with a failed disk relays

**Found by** the simulator, with seed 4133 at `1402eba`.

**Symptom.** One voter was cut off, and then the leader's engine accepted no write. The third voter led after 3.6 s, but a client had no write for 10 s.

**Cause.** The client suspected the new leader from an earlier restart, so it asked the former leader to relay. That node was down for its peers, but they were live for it. The leader
ignored relayed requests from any node that was not live, without an answer, and each took 3 s to time out. The client's other calls for the shard waited behind it.

**Fix.** The leader accepts a relayed request from the peer's current incarnation, live or not. Only the incarnation and the sequence number rule out a duplicate.

**Test.** `relay_through_follower_whose_engine_accepts_no_write`.
