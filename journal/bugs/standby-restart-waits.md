# A shard waited after a needed standby restarted

**Found by** a model-run review of the documented waits. Once [the only live voter](only-live-voter-restart-waits.md) could restart, six of 24 shards on real nodes still waited, because the same node held their standby.

**Symptom.** Voters C and A are down, and B commits on the standbys a and b. After any restart of b, the shard waited for A.

**Cause.** The survey of a standby accepted only [real answers](returned-voter-cannot-lead.md#safety) of A and B. A suspended link to A does not suffice, because C may have led with A.

**Fix.** A current standby is logged under its node's suspensions, like a replica. Its survey uses that only if

1. every member, also a learner, has answered or is covered by a confirmed suspension; and
2. the members that have not answered are no quorum without this standby.

## Safety

Let b be rolled back. It needs a bound on what it has acknowledged and voted for since the state of its disk.

- A covered member got nothing from b that the disk lacks. The standby was current when it was logged, and the link has not resumed.
- A member that has answered has an intact disk. Its term and log bound whatever it still counts as a leader or a candidate.
- A member on b's node is neither. The first version accepted it, and [lost a write](standby-beside-leader-forgets-write.md).
- Any other replica can lead only after its addition as a learner and a later entry have committed. By 2, that later entry's quorum had b or a member that has answered, and whoever holds a
  membership change knows the earlier ones. If it had b, its leader was one of the members above. Either way an answer or b's disk names the learner, and 1 applies to it.

The argument does not use the order in which leaders send to standbys. Where 1 or 2 fails, the survey is unchanged. Delegated states are still ignored. A standby is logged with an empty range and
matched by its ID, so it neither covers nor inherits a split.

**Cost.** One more log record per standby and suspension, from cluster version 6, because the survey of 0.2.0 lacks both conditions. A standby has links to both voters only while it has entries,
or shares other shards with them.

**Tests.** `serve_after_needed_standbys_restart`; the same restart was an expected failure before. `accept_coverage_of_standby_only_if_no_unknown_replica_can_have_led` and
`rule_14_trusts_no_revoked_suspension_of_standby` check the other side. On six real nodes, 12 of 24 shards waited before both fixes, and all took a write within 1.2 s after them (one run each, with that first version).
