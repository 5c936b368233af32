# A spare node kept a suspension that it no longer needed, and got no extra copies (open)

**Found by** the simulator, with seed 15011 at `6b71ec0`.

**Symptom.** One of four nodes hung, 3.6 s after other faults had ended. Every shard served, but the spare node received no extra copy from one of the two leaders. Its status named the hung node.

**Cause.** During the earlier faults, the spare node began to suspend its link to that leader's node, with the node that later hung as the only arbiter. Neither side then needed the other, so no heartbeat ended the suspension.
Its revocation began when the peer's retention of 10 s expired, which was after the arbiter had hung. [An earlier fix](needless-suspension-blocks-standbys.md) only keeps such a suspension from starting.

**Not attempted.** Revoking a suspension as soon as its peer is unneeded. That cannot lose a write, but a restarted node that briefly needs no peer could give up the suspensions that let it start during an outage. No time remained to rule that out.

**Workaround.** Start the named node, or run `admin waive`.

**Test.** `known_issue_keep_suspension_of_link_that_is_no_longer_needed` shows the suspension, not the missing copies. The simulator has no exemption for it.
