# A survey could prefer an outdated membership while a tail started

**Found by** an independent model-run review of the rollback check, as a lead. A second one wrote the test. It was not shown on real processes, and no test shows a lost write.

**Symptom.** A voter whose disk was from before a move completed its survey with the old membership. It became current without an answer of the new voter, although one answer listed that voter.

**Cause.** A grant replaces the replica's header at once, and its applied entry only after a flush. Meanwhile its answer paired the new membership with the old applied index.
A survey uses the answer with the highest index, which could be that of the removed voter or the rolled-back one.

**Fix.** The answer has the index at which the tail starts, as it does after the flush.

**Wrong guess.** The lead was that the answer omits committed changes. It omits none: the replica accepts no entry during the flush, and its log has no committed entry after the grant's.

**Cost.** None.

**Test.** `await_the_new_voter_in_the_answer_of_a_replica_whose_tail_start_is_unflushed`, which failed before.
