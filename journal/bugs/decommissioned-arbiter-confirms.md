# A decommissioned arbiter confirmed a suspension after its link had resumed

**Found by** an independent model-run review of the surveys, from another review's lead. It then lost writes on real processes.

**Symptom.** B suspends its link to A, and its disk is copied. Two of the three arbiters are decommissioned, and keep running. The link resumes, and A and B acknowledge
writes while C is cut off. A fails, and B starts on the copy. B and C then answered `no_such_key` for 12 of 12 writes. Without the decommission, they waited for A.

**Cause.** An arbiter that the map lacked counted as having revoked. It was never told, and B's old disk has a map that still lists it. If such arbiters were a revocation quorum,
no other was told either: with two arbiters, one decommission sufficed. A waived arbiter counted in the same way, and returns in the ordinary course.
A map that is older than the log also lacks arbiters that are in use. The simulator switches a node off at its decommission, so it never saw this.

**Fix.** Only revocations count toward the quorum. Short of it, the link resumes once every arbiter has revoked or is waived. Decommissioned arbiters need no waiver if the peer has left too.
Every replica of the node names an awaited arbiter that its map lacks, because the link may be one that only a standby needs.

**Why it waits.** An arbiter could refuse once it knows of its removal, but it may be cut off from the controller. B's old disk, C and that arbiter then see the same as without the decommission.
Asking it to revoke needs a connection to a node outside the registry, and does not help if it is down.

**Cost.** If the decommissioned arbiters of a suspension are its majority, the link waits for `admin waive`. That takes a decommission of the only arbiter, or of two at once, while the peer is silent.
A waiver must now name every arbiter that is down, where one of two was enough. No format changes. A node of 0.2.0 keeps the flaw.

The first version named the wait only for links to a shard's members. In a simulated schedule, a link within a zone then kept every shard from getting standbys, without a sign.
The simulator's operator now waives a switched-off node that a status names and its node's map lacks.

**Tests.** `rule_14_trusts_no_suspension_whose_arbiter_was_decommissioned_or_waived` and `resume_link_whose_only_arbiter_was_decommissioned_only_after_waiver` fail without the fix.
On real processes, the link now waits, and the status names the arbiters.

**Since then,** a decommission [waits until the node is no needed arbiter](decommission-removes-needed-arbiter.md), so this wait takes a node that was down during the removal.
