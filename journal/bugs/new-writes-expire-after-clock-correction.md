# New writes expire after clocks that were ahead are corrected

**Found by** reasoning, in the design of [expiry](../outcomes.md#expiry). It is open.

**Symptom.** All clocks run ahead, and take writes for longer than the retention. They are stepped back. When they pass through that period again, new writes get `request_expired`.

**Attempt.** Lowering the horizon to the corrected clocks, whatever IDs were used, makes the expected failure pass. A purged request is then no longer expired when it is retried:
`rule_10_accepts_writes_after_clocks_that_were_ahead_are_corrected` fails. It was undone.

**Why no rule in the shard can work.** Take two histories that differ only in whether the ID X was among the purged writes. Their states are equal after the purge, and X may arrive in both, with the
same bytes, because callers may supply IDs. It must be refused in one, so it is refused in the other. A shard that tells them apart has kept something for every write that it ever took,
because it cannot know in advance that its clocks will be stepped back.

An epoch in the ID would tell them apart. Callers generate UUIDs without asking the cluster, so that would be a new interface.

**Test.** `known_issue_expire_new_writes_after_clocks_were_ahead_for_longer_than_the_retention`.
