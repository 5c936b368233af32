# Writes waited for a snapshot when a zone's nodes failed one after another

**Found by** an independent model-run test on six processes. Three of six shards accepted no write for 25 s or more.

**Symptom.** A zone has returned and is catching up. Another zone's voter fails, and its standby 1.5 s later.

**Cause.** The leader committed on both standbys in between. A tail could start only at the applied entry, which was then on one voter.

**Fix.** The tail [starts at the latest entry that the failed voter has](../tail-starts.md), and the leader sends the later ones from its log. The same rule covers a joint configuration and the new child of a split, which had no tail either.

**Tests.** `commit_on_tail_when_standby_fails_after_the_voter_of_its_zone`, `keep_entries_of_standbys_in_tail_when_the_zone_of_the_leader_is_wiped`,
`commit_on_tail_when_the_zone_of_a_move_is_lost_at_each_step_of_the_promotion`, `grant_tail_in_child_that_has_committed_no_entry`, and `zonemeta-simulator --catch-up`.
The second fails without the fix, but passes if every tail starts at the applied entry, so it does not test the safety of the start.
