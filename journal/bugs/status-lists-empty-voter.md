# `status` listed a node as a voter before it was rebuilt

**Found by** an independent model-run test of the core, after two overlapping wipes.

**Symptom.** Seconds after the second wipe, the first node was a voter of 12 of 12 shards. Without the second wipe, it had rebuilt 2 by then.
A node that cannot read its disk counts the same voters before it abandons that disk.

**Cause.** The status recognized a rebuild only by its unconfirmed promotion. The leader confirms early if another membership change is due.

**Fix.** The leader also lists a voter as a learner if it knows that the voter has had no rows so far in the term: from its responses, or from the early confirmation.

**A bug of that fix.** The promise check's `wipe_second_node` then saw a serving shard with `voters` of `[1]`. Node 3 was wiped, and node 2 had no rows of the shard yet, although its disk was intact.
It voted, and the status denied that. Only the early confirmation now removes a node from `voters`. Any other voter without rows is in `voters` and in `learners`. `zonemeta status`, the dashboard
and a node with an unreadable disk count it as no copy. `list_voter_without_rows_as_voter_and_learner` failed before, with a missed split. A new field would have changed the format of the status.

A model-run review found three more readers that took `voters` for complete copies: the simulator's checks of a repair and of standbys, which had thereby become weaker, and the benchmark's guard
between two wipes (`count_voter_without_rows_as_no_copy`). They now exclude `learners` too.

**Limit.** The next leader knows of the missing rows only once that replica has answered it, and then puts it in both lists.

**Rejected.** Listing every replica that is installing a snapshot, or that does not exist yet, would make `voters` change during each catch-up and split.

**Cost.** None.

**Test.** `list_voter_as_learner_until_it_has_rows_despite_second_wipe`, which failed before.
