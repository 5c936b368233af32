# A standby's announcement made a learner depose each new leader

**Found by** the simulator, in seed 76234 at `078979a`, and not shown on real processes.

**Symptom.** After all faults had ended, one shard went from term 5 to term 179 in 29 s. Each leader lasted about 15 ms, so a returned voter never received its snapshot.

**Cause.** Node 1 had both a standby and a learner of the shard. A standby without a leader announces its log, and its tick fell between its vote and the winner's first append.
The learner copied the previous leader's empty entry, which raises its term above the sender's. It then rejected the winner's append with that term.
The standby had accepted the append, so it was again one entry ahead. The leases expired at the same phase of the ticks, and the cycle repeated.

**Fix.** A standby that grants a vote announces nothing for the next 200 ms. The candidate's log is at least as recent as its own. To the other replicas this equals a lost message, so no rule of safety changes.

**Rejected, by reading.** Learners cannot ignore announcements, because the entries may hold their promotion. Without the new term, a copy could replace entries that were acknowledged to the current leader.

**Check.** A changed schedule can pass by accident, so a trial build enabled the fix only from term 40. The cycle then ended with the leader of term 41.

**Cost and limit.** If the candidate loses, the announcement is up to 200 ms late. If the first append arrives later than that, a copy can still depose that leader.

**Test.** `keep_new_leader_beside_learner_and_standby_on_one_node` runs the seed.

**Review.** A model-run review by reading found no effect on safety and no lasting starvation. It named three remaining ways to depose a winner, none of which was reproduced or changed:
the 200 ms start before the vote is synced, so slow syncs could repeat the cycle; an incomplete voter still announces its tail after granting a vote; and a handoff in progress still raises the term.

**Since then,** a copy raises the term above the sender's only if it replaces an entry. Only a replaced entry can have been acknowledged to the current leader. An appended one is acknowledged to nobody, the log remains a prefix of
its last leader's, and the current leader overwrites it like any other unmatched entry. The cycle needs no replacement, so it ends at any sync latency, and for all three ways above.
`keep_leader_whose_learner_copies_an_entry_from_a_standby` fails without that.
