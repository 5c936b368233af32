# `status` listed a node as a voter before it was rebuilt

**Found by** an independent model-run test of the core, after two overlapping wipes.

**Symptom.** Seconds after the second wipe, the first node was a voter of 12 of 12 shards. Without the second wipe, it had rebuilt 2 by then.
A node that cannot read its disk counts the same voters before it abandons that disk.

**Cause.** The status recognized a rebuild only by its unconfirmed promotion. The leader confirms early if another membership change is due.

**Fix.** The leader also lists a voter as a learner if it knows that the voter has had no rows so far in the term: from its responses, or from the early confirmation.

**Limit.** The next leader knows this only once that replica has answered it.

**Rejected.** Listing every replica that is installing a snapshot, or that does not exist yet, would make `voters` change during each catch-up and split.

**Cost.** None.

**Test.** `list_voter_as_learner_until_it_has_rows_despite_second_wipe`, which failed before.
