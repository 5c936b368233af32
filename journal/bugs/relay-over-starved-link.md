# A client relays only through the follower whose link is starved

**Found by** a model-run repetition of `rate_limit_near_load.py`, with the delay of each probe logged. It is the case that [the previous fix](standing-queue-keeps-leaders.md) left open.

**Symptom.** Behind a rate limit just below its load, a node's shards took no write for up to 20.2 s.

**Cause.** The limit starved both connections from one node, whose probes were up to 12 s late, while those of the other stayed below 0.6 s. The leader was therefore not lossy, and it committed with
the other follower. The client suspected the leader, and always chose the same follower to relay: the starved one.

**Fix.** A follower whose probes to the leader were 750 ms late, or 500 ms twice in a row, passes the request to the third voter, if its link to that one is timely. It [first refused the request](late-follower-refuses-relays.md) instead.

**Rejected.** Counting the late link as down. An overload that delays all frames would then take every link down.

**Result.** See [the last cause](late-answers-end-suspicion.md).

**Test.** `relay_through_other_follower_while_link_to_leader_is_late`.
