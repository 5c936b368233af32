# A returned or rebuilt voter cannot lead

**Found by** the simulator, in eight seeds of `a15339d`, and then on real processes by an independent model-run test of faults.

**Symptom.** Voters A, B and C have standbys a and b, which share C's vote. C returns and catches up while B is behind, and the zone of A and a
fails before the standbys have left. The shard has no leader with two zones up, even after `admin waive`.

## Causes

| Seeds | Cause |
|---|---|
| 27734, 35905, 42355, 56285, 61143, 90458, 95725 | {B, b, C} is a quorum, but C counted the shared vote only with both standbys. B could not win with its shorter log, nor copy C's, which started later |
| 21797 | B's replacement D had the longest log. As an incoming voter it needed both standbys too. It was also on b's node, and a node sent nothing to itself |

The rule had a reason. The survey of a standby does not wait for C, which is usually down. If C led with {B, b, C}, b could acknowledge an entry,
be rolled back, and survey B before B had the entry. C would commit it, and {A, a, b} would elect A without it.

## Fix

**Order replaces the rule.** A replica sends a standby an entry or a vote request only once, in each half of the configuration, a voter other than
the absent one has acknowledged that entry or granted that vote (`Membership::find_whole_voter_value`). For A and B that voter is the
sender, so nothing changes. Every quorum contains such a voter, so the order blocks no quorum. C and D then count like any other leader.

**A voter reaches the standby on its own node**, through the workers' queues.

**C may grant B a tail at once.** Every quorum has A or B, so a committed entry that B lacks is on A as well as on C.

## Safety

The quorums are unchanged, so any two intersect. What needs proof is that one rolled-back disk cannot break its promises.

1. *A standby b is rolled back.* Before b got the forgotten request, and so before its restart, a voter W with a whole vote had synced the entry or
   the vote, or W was the sender. b's survey starts after the restart and needs W's answer, and W's disk is intact. The bound therefore has
   that term and that entry. A sender that loses its unsynced copy before it answers has counted nothing, because it commits and wins only after its own sync.
2. *The survey uses another configuration than the sender.* The order holds in both halves, so a survey of either half finds a W. If the sender has left the joint
   configuration, a W of the old half holds `LeaveJoint`, and its answer makes the survey ask the new half.
3. *W's answer must be a real one.* A suspended link or a delegated state shows only that W itself sent b nothing, and W may have followed C since. The survey of
   a standby now accepts neither. It could use them only on a node that also held a learner of the shard, or a replica of its parent.
4. *A voter is rolled back.* Its survey needs both other voters, so it needs whichever led. That is unchanged.
5. *D and b share the rolled-back disk.* Neither surveys the other, so each counts the other as unknown. Both then wait until no quorum consists of unknown members,
   which takes the answers of A, a and C. b no longer waits for D itself: D restarted with it, and counts nothing from before. A standby
   binds to a leader on its own node until that releases it, so that binding needs no clock.

A standby of 0.2.0 lacks step 3, so C and D keep the former rule until the cluster version is 6.

## Alternatives

| Option | Why not |
|---|---|
| A waiver lets C count itself | The shard would still wait for an operator |
| C sends B a snapshot without a leader | Writes would wait for the whole copy |
| A standby's survey waits for C | No standby could restart during the outage for which it exists |

## Cost

While the absent, an incoming or an outgoing voter leads and needs a standby, a commit and an election take one more round trip and sync. That lasts
until the standbys leave or the move ends. No format changes.

## Tests

| Test | Fails without |
|---|---|
| `elect_returned_voter_that_cannot_pass_its_log_to_the_other_survivor` | The fix: no leader on `a15339d` |
| `elect_rebuilt_voter_with_the_standby_on_its_own_node` | The same |
| `keep_write_of_returned_leader_whose_only_standby_is_rolled_back` | The order of entries: a log without a committed entry wins |
| `elect_no_incoming_voter_by_a_vote_that_a_standby_has_forgotten` | The order of votes: one term has two leaders |

**The seeds.** Any change makes them pass by accident. The fix was therefore also applied to `a15339d` behind a switch that the simulator set only once the
shard was stuck. With the switch off, all eight seeds failed as before. With it, all passed.

The reproduction on real processes passed too, before [the fix](distant-replica-never-catches-up.md) that would have hidden this bug from it.
