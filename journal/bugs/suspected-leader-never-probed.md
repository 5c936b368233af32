# A client never asked a leader that it had suspected earlier

**Found by** the simulator's lasting faults, in 1 of the first 1,100 runs.

**Symptom.** A zone was cut off from its peers, and later the link between a shard's two other voters. The leader served on its standbys. One client got
`retry_later` for all 10 s, from the two followers in turn.

**Cause.** The client suspected the leader's node from an earlier fault, and had an open connection to it. Such a node is probed when a replica names it, after 64
calls, or when a replica names no leader and *all* other members are suspect. Without standbys, one of two responsive followers always knows the leader.

**Fix.** Once a call has asked both followers, an answer without a leader probes every suspect member, and refreshes the shard's descriptor.

**Cost.** A shard without any leader causes pings to its failed node, within the existing limits on dials.

**Test.** `probe_leader_suspected_earlier_when_both_followers_name_no_leader`.

## A second cycle

In 1 of 2,000 further runs, a follower was cut off from a new leader and kept naming the former one, whose replica had moved away. That node named no leader, so the client
returned to the first member of its route, which was the follower. From the fourth answer on, an answer without a leader now leads to a random responsive member.
The follower's hint stays stale, because nothing reaches it from the leader. The test is `leave_cycle_between_follower_and_former_leader`.
