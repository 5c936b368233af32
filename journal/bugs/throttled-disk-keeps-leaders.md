# A node with a throttled disk keeps its leaders

**Found by** an independent model-run test of the core.

**Symptom.** With one of three disks limited to 5 MB/s, 16 to 22% of the cluster's puts failed. With that node dead, none did.

**Cause.** The I/O scheduler slows flushes and admission until log syncs are fast, and those were the only evidence of a slow disk.

**Fix.** A disk is also slow once its write pressure has exceeded 0.75 for 2 s, while two or more peers, and most live ones, were below 0.5 (`disk_health.rs`). A follower slows its leaders to 0.75 at most, so above
that a transfer gains something. The disk stays slow until 10 s after its pressure is below 0.5. A follower writes as much as a leader, so the evidence outlasts the transfer.

**Other places.** The planner may still prefer the node. A slow disk outranks that preference, so no leader moves to it.

**Cost.** Overload everywhere moves no leader. Neither does a slow disk while a zone is down, because every quorum then has it.

**Test.** `move_leaders_only_from_node_that_alone_has_write_pressure`. On real processes, all 10,000 puts of the last 10 s succeeded, and the node led nothing (one run).
