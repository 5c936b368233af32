# A learner that skipped its survey covered a child that it had forgotten

**Found by** an independent model-run review of [the change that lets it skip](standby-beside-learner-waits.md), by reading, and then in a scenario. No release has the bug, and it was not shown on real processes.

**Symptom.** Node N has an extra copy D of shard P when its disk is copied. P splits, and N's replica of the child becomes a voter, which commits a write with node L alone. L fails, and N is restored.
P gets a standby on N, whose survey completes while the answers to D are delayed. After one more restart of N, the child elects a leader without the write.

**Cause.** D skips its survey, so it is current at once, with a log that lacks the split. N logs it as covered by the suspension of the link to L, with its range. That record also covers
the children of later splits, and a child is recognized by its range alone. The forgotten child therefore needed no answer of L. The argument for the skip had considered only D's own shard.

**Fix.** A record of coverage ends where the first survey of the shard found its range to end. The standby's survey precedes the skip, and finds every split that was committed before the start.
That also holds for the other replica that skips its survey: one that was added after the start.

**Rejected.** Skipping only if the answers to D show the same range. An answer of another learner would show it without raising D's bound.

**Cost.** None, unless a surveyed log had a split that was never committed. A later child in that range is then covered only by its own record, which follows within a second.

**Test.** `keep_write_of_child_whose_split_a_learner_beside_a_standby_has_forgotten` read the older value without the fix.
