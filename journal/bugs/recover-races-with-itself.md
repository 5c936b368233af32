# One `admin recover` recovered a shard twice

**Found by** an independent model-run test of the operator's tools.

A parent's survivor had missed four splits, and the children had a current survivor on another node. The command recovered two of them
from both, and the parent's stale rows won. 20 acknowledged puts that the chosen survivor had were lost.

**Cause.** The command recovered eight shards at a time. A replica leaves its worker until its recovery is flushed, and an inspection
reported no replica meanwhile. The parent's plan then took the child for lost.

**Fix.** The command [plans every shard before its first order](recover-erases-moved-child.md). For a second command, and for the same
gap during a migration between workers or after a split, a node that has the shard's claim but no running replica answers an
inspection with `retry_later`.

**Test.** `quorum_recovery::report_no_missing_replica_while_its_recovery_is_flushed`.
