# A voter that was catching up forgot the answer of a leader that had just failed

**Found by** `zonemeta-simulator --catch-up`, in 2 of 200 seeds, and not shown on real processes.

**Symptom.** A wiped voter had finished its rollback check, and was waiting for its snapshot. The leader's zone was lost. The shard had no leader until that zone returned.

**Cause.** A replica without a leader discards a bound that is over 5 s old, and asks its source again, if that is live. Its binding to the failed leader ended while that node still counted as live.
It discarded the leader's answer, and then waited for another.

**Fix.** The check keeps a discarded answer, and takes it back if its sender fails before it has sent a new one.

**Safety.** Any answer since the start of the process bounds what the replica has forgotten. A new one is requested only because the old bound may be too high.

**A second cause** remained in 4 of 300 seeds. The voter's first check was that of a learner, which needs no particular member. The repeated check used the latest membership, in which it votes, and so needed the failed leader.
It is now also complete under the membership of its first completion. That check showed that no later membership existed at the start, so the replica can have forgotten nothing of one. The bound covers the voters of both.

**Tests.** `restore_the_bound_when_its_source_fails_before_it_answers_again` and `await_no_further_voter_when_a_promoted_learner_refreshes_its_bound`.

**Review.** An independent model-run review, by reading only, found no unsafe execution in either change.
