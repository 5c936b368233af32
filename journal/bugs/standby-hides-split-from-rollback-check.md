# A standby could hold a split, and omit it from its answer to a rollback check

**Found by** an independent model-run review of [prepared splits](../prepared-splits.md), by reading, before any release had them. Only the standby's wrong answer was reproduced, in a unit test.

**Symptom.** A split commits on the leader and both standbys, and so do writes to its child. The leader's zone is restored to a state from before the split. If no answer to the parent's rollback check shows the split,
the child counts as a new shard and skips its own check. Its two voters can then elect a leader without those writes.

**Cause.** A standby learns of a split from the configuration in the append, and ignored one without a later commit index. It can already have the preparation's commit index without the split:
from a tick between that commit and its application, or from another leader that had only the preparation.

**Fix.** A standby adopts a smaller range at any commit index. Each member of a split's quorum therefore reports it, as when only voters could commit one.

**Test.** `report_split_that_arrives_without_a_later_commit_index`.
