# A standby forgot a write of the leader on its own node

**Found by** an independent model-run review of [the survey of a restarted standby](standby-restart-waits.md), before any release. A scenario lost the write; real processes were not tried.

**Symptom.** The rebuilt voter D leads on the node of standby b, whose survey is incomplete. D sends w to standby a, which acknowledges it and fails. The node suspends that link, and logs b as current.
Then b takes w, and D commits it with a's earlier acknowledgement. The disk is rolled back to before b had w. The survey of b does without a, and A, C and b elect A without w.

**Cause.** Coverage shows that b sent a node nothing that b's disk lacks. The survey took it as showing that the node holds nothing of that kind. That follows only if the leader has answered or is covered,
and a leader on b's own node is neither.

**Fix.** A standby uses no coverage while its node has a member of the shard.

**Rejected.** Accepting a learner there. Its promotion may be committed without any answer showing that, and b may then have voted for it. An exception for logs without an uncommitted entry is safe, but helps only idle shards.

**Cost.** A standby that restarts on the target of the second voter's rebuild waits for that voter, as in 0.2.0. With two nodes per zone, that is the standby in the failed voter's zone, from the start of the rebuild.

**Test.** `keep_write_that_leader_committed_with_rolled_back_standby_on_its_own_node`.

**Since then,** [a learner is accepted](standby-beside-learner-waits.md) if no log can hold its promotion.
