# A transfer to a failed node stopped its shard for 11 s

**Found by** the simulator, in seed 102289 at `83bb3cb6`. No write was lost.

**Symptom.** A zone was lost just after a slow network had recovered. One shard did not serve within 10 s, although its leader and the third voter exchanged heartbeats.

**Cause.** The leader ordered a transfer to a voter of the lost zone, which still counted as live. It serves no more after that, and steps down at a deadline of two round trips.
The estimate was 5.3 s at that instant, and 0.7 s a second later, but the deadline was fixed.

**Fix.** Each tick lowers the deadline to the one that a new phase would get. Campaigns already do that. To step down earlier is always safe.

**Test.** In `end_lost_transfer_soon_after_round_trip_recovers`, the leader steps down after 3.4 s, and after 6.0 s without the fix.
Its first forms measured the time to the next leader, and showed 6 to 7 s with the fix too: the followers answered no pre-vote of the draining leader for a further 3.6 s. We did not find out why.
