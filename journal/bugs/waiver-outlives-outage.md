# A waiver of an arbiter outlived its outage

**Found by** an independent model-run review of [the waivers of arbiters](decommissioned-arbiter-confirms.md), and then shown on real processes.

**Symptom.** Three nodes that share no shard with B are down, get an `admin waive`, and return. Later they are the arbiters of B's suspension of its link to A, and B's disk is copied.
The link resumes while B is cut off from them, and A and B acknowledge writes without C. A fails, and B starts on the copy. B and C answered `no_such_key` for 12 of 12 writes.
Without the waiver, the link waits for the arbiters.

**Cause.** Only a replication frame ended a waiver or changed its [outage ID](delayed-waiver.md). A node of the same zone, an empty node and many nodes of a large cluster send B none.
Their waivers lasted until B restarted, and no later revocation waited for them. A single arbiter was not even asked.

**Fix.** An arbitration message of a node that is no peer counts as a contact. A node becomes an arbiter only by answering, so no waiver reaches a later suspension.

**Rejected.** Counting the arbitration messages of peers too. A peer whose log hangs still answers queries, and must stay waived.

**Cost.** No format changes. A node of 0.2.0 keeps the flaw. A restart clears its waivers.

**Test.** `end_waiver_of_arbiter_that_has_answered_since` fails without the fix.
