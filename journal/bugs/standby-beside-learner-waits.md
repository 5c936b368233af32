# A shard waited after a standby restarted on the target of its rebuild

**Found by** the fix of [a lost write](standby-beside-leader-forgets-write.md), as its cost.

**Symptom.** Voters A and C are down, B commits on the standbys a and b, and the learner D is being rebuilt on b's node. That node restarts, and the shard waits for A.

**Cause.** The survey of b used no coverage while its node had a member of the shard, because D may have been promoted and have led without any answer showing it.
The survey of D waited too, since A, C and b are a quorum and D cannot ask b.

**Fix.** An answer to a standby carries a *change horizon*: an index after which the answering log has no membership change. Let M be the latest membership among the answers and b's disk,
as of the committed index c. D counts as accounted for if it is a learner in M, and every horizon, also b's own, is at most c. The [other two conditions](standby-restart-waits.md) are unchanged.
When all hold, D needs no survey either.

## Safety

Only the disk of b and D may be rolled back. It suffices that no membership change after c was committed before the restart. D was then never a voter, since a change takes effect only
once it is committed and no voter becomes a learner. So it never led or campaigned, and b owes it nothing.

Suppose that E is the first such change. Its quorum and its leader are those of M, so the leader is not D. By the second condition, that quorum has b or a member that has answered.

| The quorum has | Then |
|---|---|
| A member that has answered | It had synced E before the restart, answered after it, and its disk is intact. Its horizon is at least E's index |
| Only b of those | The leader is in the quorum, so it has not answered, and by the first condition it is covered. b's disk has all that b acknowledged to it, so b's horizon is at least E's index |

Both contradict a horizon of at most c. A horizon is never below the start of the log in memory, so entries that were skipped, released or archived count as changes. An answer without one,
from before cluster version 6, counts its last index.

D may have forgotten acknowledgements that it sent as a learner. All of them precede the commit of its promotion. Entries up to that one commit under M, and those of the joint configuration
need the old half too. Only an entry after the joint configuration can rely on D alone, and D acknowledges that one after the restart. The survey of an ordinary learner relies on the same.
D may also have forgotten a split, so [its coverage must exclude that child](learner-covers-forgotten-child.md).

**What remains.** The shard waits if the node restarts between the proposal of D's promotion and the end of the rebuild. B's log then has the proposal, and in another
execution it was committed without B learning so, D led, and b was rolled back. If B restarts too, its committed index can be below a's horizon, which also waits.

**Cost.** One more kind of answer, from cluster version 6.

**Tests.** `serve_and_finish_rebuild_after_standby_restarts_on_its_target` replaces an expected failure. `accept_coverage_of_standby_beside_learner_only_if_no_log_can_hold_its_promotion` and
`keep_write_that_leader_committed_with_rolled_back_standby_on_its_own_node` check the other side.
`use_no_coverage_of_standby_that_is_rolled_back_across_a_promotion_on_its_node` restores the disk across a committed promotion that only the horizons show. Without them, the standby takes part at once.
`known_issue_wait_when_standby_restarts_during_promotion_on_its_node` shows what remains, and is expected to fail.
