# A wiped standby did not answer, and its shard never had a leader again

**Found by** the simulator, in seed 8961 at `cb2f6dbd`. No write was lost.

**Symptom.** Voter A and standby a lost their disks while the zone of voter B and standby b had no power. B, b and the third voter are a quorum, and all nodes ran, but the shard stayed without a leader and named no awaited node.

**Cause.** B's rollback check needs one standby's answer. Standby b shares B's zone, so it answers only after its own check, which needs B. That left a.
A node with a new disk does not answer if its map has a later descriptor than the asking replica and that descriptor omits it, because it may be a voter that has left.
No descriptor names a standby, so any change of the descriptor that B had missed silenced a.

**Fix.** The rule no longer applies to standbys. It already exempted a removed standby on its original disk.

**Why it is safe.** The new answer is the empty state, in two cases.

| Standby | Argument |
|---|---|
| Was removed before or after it lost its disk | It gives the answer that it would give with its disk. Its removal follows the entry that shows that a majority of the voters knows of its retirement |
| Is still a member | It gives the answer that it already gave at an equal generation, and standbys join and leave without a new generation. Its zone is the damaged one, so only a replica of that zone can have forgotten anything, and that gets no answer before the standby's own check has ended |

**Test.** `serve_when_wiped_standby_has_a_later_descriptor_than_the_restarted_voter` times out without the fix.
