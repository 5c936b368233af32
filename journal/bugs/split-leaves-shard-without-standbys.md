# A survivor's failure during a split stopped both halves

**Found by** a scenario test, when [splits during an outage](../splits-during-outage.md) were added. The guarantees exempted it.

**Symptom.** A zone is down, a shard splits, and its other voter fails within about 60 ms. Both halves accept no write until a voter returns.

**Cause.** The standbys left before the split, and each half added new ones.

**Fix.** From cluster version 8, [they stay, and the child inherits them](../prepared-splits.md).

**Tests.** `stay_writable_when_any_survivor_fails_at_each_step_of_a_split`, and for safety `keep_rows_of_child_on_voter_that_holds_only_the_preparation` and `cancel_split_whose_preparation_commits_on_the_standbys`.
