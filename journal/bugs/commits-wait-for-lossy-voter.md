# Commits wait for a lossy voter while a healthy one waits for a snapshot

**Found by** the simulator, with seed 5609 at `1402eba`.

**Symptom.** With 60% packet loss at one of three nodes, a shard committed one entry in the 6 s after its election, although the other two voters were healthy.

**Cause.** The healthy follower lacked an entry that the new leader had truncated, and needed a snapshot. None started: the leader's snapshots of other shards to the lossy node
made almost no progress, and probably held the permits. The lossy node was live, so the leader granted no [tail](../../docs/design/tail.md), and paced the healthy follower as if commits did not need it.

**Fix.** A follower that is lossy while the leader is not counts as absent for both decisions. The safety of a tail never depended on the third voter being down.

**Cost.** During such a loss, a follower that is far behind catches up without pacing, or replaces its log by a tail.

**Not changed.** The election took 3.5 s. One follower supported the lossy leader for 2 s longer than the other, whose campaigns had backed off by then.

**Test.** `commit_on_incomplete_voter_when_complete_follower_loses_packets`.
