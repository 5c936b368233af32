# A spare node kept a suspension that it no longer needed, and got no extra copies

**Found by** the simulator, with seed 15011 at `6b71ec0`.

**Symptom.** One of four nodes hung, 3.6 s after other faults had ended. Every shard served, but the spare node received no extra copy from one of the two leaders. Its status named the hung node.

**Cause.** During the earlier faults, the spare node began to suspend its link to that leader's node, with the node that later hung as the only arbiter. Neither side then needed the other, so no heartbeat ended the suspension.
Its revocation began when the peer's retention of 10 s expired, which was after the arbiter had hung. [An earlier fix](needless-suspension-blocks-standbys.md) only keeps such a suspension from starting.

**Fix.** A node ends a suspension, or its search for arbiters, as soon as the peer is unneeded. It keeps one that it restored at its start until contact or the end of the retention, as before:
a restarted node has forgotten the peer's need, and could give up a suspension that it needs during an outage. It also keeps one for a departing peer.
The rules of revocation are unchanged, so no write can be lost.

**Cost.** If a silent peer is needed again within its retention, the link is suspended anew.

**What remains.** An arbiter can still fail during the 10 s of retention of a restored suspension (`known_issue_keep_suspension_of_link_whose_arbiter_fails_just_after_a_restart`).

**Test.** `end_suspension_of_link_that_is_no_longer_needed` was an expected failure. Seed 15011 passes at `9bf18dd` with the new rule applied to that one suspension, which keeps the earlier schedule.
`keep_restored_suspension_of_unneeded_peer_until_contact` fails without the exception for restored suspensions, and if a contact does not end that exception.
