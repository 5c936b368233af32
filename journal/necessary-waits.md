# The waits that remain

A model-run review went through every wait in the docs. It removed those after a restart of [the only live voter](bugs/only-live-voter-restart-waits.md) or [a standby](bugs/standby-restart-waits.md), and [two](bugs/no-tail-after-handoff.md)
[limits](bugs/tail-memory-limit.md) of tails. For each other, the reachable nodes have the same disks and messages in two executions. The first is harmless, and in the
second, serving loses an acknowledged write w. Each second execution has only one rolled-back disk. The tests are in `waits.rs`, named `known_issue_wait_*`.

Voter A is unreachable. B and C run. A rollback by one log batch, which one damaged sector causes, is invisible to witnesses, because they lag.

| Test | Harmless | Unsafe |
|---|---|---|
| `when_voter_restarts_just_after_zone_loss` | A dies. B restarts intact before it has suspended the link | A is only cut off from the others. After B's last heartbeat, A and B commit w. A dies, and B restarts without w |
| `when_zone_is_lost_just_after_voter_stopped` | B stops. A dies before it has suspended the link | B is only cut off from all but A, and they commit w. A dies, and B restarts without w |
| `when_zone_is_lost_before_returning_voter_is_ready` | B starts, A revokes its suspension and dies | The same, but B was cut off from C, surveyed, committed w with A, and was rolled back to its previous start |
| `when_only_arbiter_fails_while_voter_is_down`, `when_only_arbiter_fails_as_partition_ends` | A, the only arbiter of C's link to B, is dead | The same so far. If C resumes the link, B and C commit w. B dies, C is rolled back, and A returns and confirms the suspension. A and C then serve without w |
| `when_zone_is_lost_just_after_move_that_voter_missed` | The new voter A dies before it has suspended its link to B | As in the second row |
| `when_arbiter_fails_as_voter_restarts_during_outage` | B restarts intact. A majority of its suspension's arbiters is not reachable | A returned, cut off from the reachable nodes. The unreachable arbiters revoked, A and B committed w, and B was rolled back |
| `for_zone_that_failed_last` | B's zone failed first, then A's, and B returns | B returned earlier, cut off from C's zone. A's own zone revoked the suspension, they committed w, and B was rolled back |
| `when_needed_standby_restarts_just_after_second_failure` | The absent voter and A are dead. Standby b restarts intact, before it has suspended both links | Both are only cut off from the others. They elect A with b's vote and commit w with b, and b is rolled back. The remaining voter and both standbys then serve without w |

`faults/restart_with_zone_loss.py` shows the first row on real processes.

Narrower waits remain for [an arbiter that was decommissioned during an absence](bugs/decommission-removes-needed-arbiter.md), for a standby [beside a learner that is being promoted](bugs/standby-beside-learner-waits.md),
and for [a restarted leader's tail](bugs/restarted-leader-grants-no-tail.md).

## What these arguments do not show

They hold for the records that nodes keep today.

- **The windows of the first three rows cannot be 0.** A and B must be able to commit without C's consent, or C's loss would stop them. Some record must end that, and writing
  it takes time. The windows could be shorter, at the price of suspending links at shorter hiccups.
- **The only arbiter** is a [choice](old-disks.md#what-cannot-be-had): without that wait, no survivor could restart during an outage of three nodes.
- **The zone that failed last** cannot be done without by any protocol that survives the restore of one zone's disks. Zone a fails first. Suppose that a, on its return, serves with b if c has failed since,
  and with c if b has. Now c is only cut off. Zone a returns, and commits w with b. Then b fails, a is restored to its state before the return, and c is reachable again. Zones a and c have the same disks and messages
  as if a had just returned, so they serve without w. At most one of the two orders can therefore be served, and the fault chooses the order. The [sketch](old-disks.md) in which the returning zone arbitrates too
  serves both, so it has this loss. It would be safe only if no two nodes of a zone were ever restored together. Such a restore [can already lose writes](bugs/zone-rollback-confirms-suspension.md) in other executions, and the sketch would add this one.

## Waits that `status` did not name

| Wait | Cause | Fix |
|---|---|---|
| A move's target, or a returning voter, waits for an arbiter | The status omitted the waits of a shard with a leader. A leader ignored its links to learners, and a target without a replica reported nothing | All three report it. A follower no longer names what its leader supplies |
| The child of a split that a voter missed | That voter has only the parent | The child gets the nodes that this parent waits for. At first a parent on any node counted, which let the promise check excuse an unrelated wait (`name_no_wait_of_parent_on_node_without_the_child`) |

The tests are `name_arbiter_for_which_the_target_of_a_move_waits` and `name_waits_of_led_shards_and_of_missed_children`.
