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

## Waits outside the rollback check

A later model-run review went through the other listed waits. These remain.

| Wait | Why no safe answer exists, or which attempt failed |
|---|---|
| A named credential beyond its revocation timeout | [A lost quorum looks like a partition](bugs/named-credentials-stop-with-controller.md#why-a-credential-must-stop-after-its-timeout) |
| A zone is lost, and the other survivor has no space | A commit must be durable in two zones, and only one can store it. The planner [moves the voter](bugs/full-voter-is-not-replaced.md) where its zone has space |
| A node cannot start without free space | It must store its incarnation before a peer hears of it, or a later start repeats the number and looks like a rollback. [Recycling the log failed](bugs/filled-disk-fails-every-start.md#still-open-the-reserve-is-finite) |
| Old rows of 0.2.0 on a full disk | [Without the flush](bugs/old-rows-block-start-on-full-disk.md), a recovery could choose a survivor without rows |
| `admin recover` is killed after its fence | A fenced node cannot tell that from a command that has recovered the shard on nodes that it does not reach. Resuming would then give the shard two histories. Repeating the command ends the wait |
| A link's only arbiter is removed or fails | It may only be cut off, and [confirm the suspension](bugs/decommission-removes-needed-arbiter.md#what-remains) to a restored disk. A restarted spare cannot end the suspension earlier, because it [has forgotten](bugs/unneeded-suspension-blocks-extra-copies.md) whether the peer needs it |
| Logged writes between two distant clocks, without a recent third | The leader sees the same if either clock is wrong. A wrong earlier clock would make changes and records expire early, and a wrong later one would expire the whole log. See [the options](dating-changes.md#options-for-two-clocks) |
| An empty bucket stays fenced while a shard is unavailable | That shard may hold an object, so the deletion cannot commit. An abort was tried: released clients that have joined the attempt report `bucket_not_empty` for an empty bucket, and the controller cannot tell their reads of the catalog from others |
| The controller's only copy has a damaged block, or no copy is left | A recovery is safe from any prefix of the log, but erased rows are no prefix. A missing hold or grace period lets garbage collection delete a backup's bytes, a missing fence lets a write commit after `not_committed`, and a missing catalog row hides a bucket. The nodes have copies of only the map and the catalog. Rebuilding the rest from the shards is possible in principle, and not built (`known_issue_recover_no_controller_from_damaged_survivor`) |
