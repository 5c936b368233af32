# A stalled standby's node took itself down, and its shard's reads with it

**Found by** two model-run reviews of the failure detection, by reading, and then reproduced in a scenario.

**Symptom.** One voter is down. The engine of a second accepts no write, so the third leads with the standbys. Once the engine of a standby's node stalled too, the shard answered no read.

**Cause.** Beside another stalled node, a node stays live if a quorum needs it. That check covered its replicas, but not its standbys.

**Fix.** It covers the standbys that vote.

**Cost.** Such a node stays live, so its other shards do not fail over while the first stall lasts. [A standby that had missed its removal](stale-standby-keeps-stalled-node-live.md) had the same effect.

**Test.** `serve_reads_with_needed_standby_whose_engine_accepts_no_write`, which failed before.
