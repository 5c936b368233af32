# Writes waited for a snapshot after the leader restarted

**Found by** a model-run review of the documented waits.

**Symptom.** Voter F has returned and lacks rows, voter T fails, and the leader L restarts. Writes wait until F has installed its snapshot. That also happened if F already had a tail, which the test had not covered.

**Cause.** L grants a tail only if it has seen T without one, in the term of the applied entry or later. That knowledge was in memory. The same condition stopped the message with which F accepts a new term's entries.

**Fix,** from cluster version 6.

1. When a node logs a replica as covered by the suspension of its link to T, it also logs the term in which that replica last saw T complete. After a start, the replica takes that term back at the
   end of its first survey, if the suspension is confirmed.
2. A leader without that knowledge sends a *continuation* in place of a grant. F accepts it only if its log has the leader's applied entry, and it starts no tail.

## Safety

The invariant is that two voters never both have a tail.

- The knowledge in memory stays valid until L itself grants T a tail; [the other voter cannot have](../../crates/replication/src/replica/tail.rs), whether or not L restarts. The record is written while the link is
  suspended, and a confirmed suspension shows that the link had not resumed before this start. So no grant has left since the record, whatever state L's disk has returned to.
- The record is read once per process, before the replica has led. A later survey therefore cannot bring back knowledge that a grant has ended.
- A continuation changes no stored state. It is the branch of a grant that a voter with the entry has always taken. A leader that has only continued a tail never turns that into a grant without seeing T complete.

**What remains.** L grants no new tail if it restarted before it had suspended the link, or had not heard T in its process when it did. The first takes a waiver of T. Writes then wait for the snapshot.

`status` showed that wait as a shard without a leader, a repair or an awaited node. A leader now names its down members whenever each live quorum includes a member that is far
behind and takes no entries, which also covers a pending split and a full tail. The client reports the repair of a leader that does not serve yet. No rule of quorums reads either.
`name_failed_voter_while_restarted_leader_waits_for_a_snapshot`, `name_failed_voter_only_while_the_tail_takes_no_entries` and `report_repair_of_elected_leader_that_does_not_serve` test that.

**Attempt.** A leader granted the tail without that knowledge. The expected failure then committed at once. But a grant is not logged, so L's disk does not show whether it gave T a tail before the restart.
In `survive_loss_of_restarted_leader_while_failed_voter_has_a_tail` it did. With the attempt, F took a second tail, and F and T had no leader after L's loss: only L had the rows, so its zone's loss would
lose acknowledged writes. The attempt was reverted, and that test remains.

A safe fix must log T's completeness in each term, and sync the end of that record before a grant leaves. That adds a record type, and a sync to the failover. It would help only after a waiver, because a rolled-back
disk can have lost the end of the record. It was not built.

**Cost.** About 30 bytes of log per shard and suspension.

**Tests.** `grant_and_continue_tail_after_leader_restarts_without_third_voter` replaces an expected failure, and fails without either part. `grant_no_tail_by_record_of_suspension_that_has_ended` fails if an unconfirmed record is used.
`known_issue_grant_no_tail_when_leader_restarts_before_it_has_suspended_the_link` shows what remains, and is expected to fail.

**Since then,** boot markers have made the remaining case reachable without a waiver, and [that record is built](../tail-starts.md). `grant_tail_when_the_process_of_the_remaining_complete_voter_restarts_at_the_loss` tests it.
Only a reboot still waits, which that entry shows to be necessary.
