# `admin recover` was refused for a shard with one replica

**Found by** the simulator, with seed 2803.

A follower missed the move of its leader's replica, and the two other voters then lost their disks. Every order was refused with
`shard 2 has a quorum`.

**Cause.** A follower takes a bound leader and a majority of live voters' nodes for a quorum. The former leader's node still ran. Only a
vote request makes a follower ask its leader for a release, and no voter was left to send one.

**Fix.** The command's inspection makes it ask too. A leader with a quorum ignores the question. If the order overtakes the answer, the
next run succeeds.

**Other places.** An order for an incomplete replica has the same check, and follows the same inspection.

**Cost.** One message for each inspected follower.

**Test.** `recover_from_follower_whose_leader_has_moved_away`.
