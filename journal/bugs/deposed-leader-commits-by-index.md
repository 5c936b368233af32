# A deposed leader committed its own entry by a follower's commit index

**Found by** an independent model-run review of the Raft adapter, as a lead. A second one built the scenario. It was not shown on real processes.

**Symptom.** Leader X sends a split at index i only to the extra copy F. L wins the next term, writes its first entry at i, and reaches F with a heartbeat. X wins the term after that,
commits the split and removes F. L then applied its own entry at i, which no quorum had, and so differed from the other voters.

**Cause.** `learn_commit_index` assumed that a leader has every entry that a follower of its term knows as committed. But a removal, a shared tail and a refused vote tell a replica
of a commit without raising its term. F stayed in L's term, and answered L's heartbeat with the commit index i.

**Fix.** A response carries the term of its committed entry, and the leader commits only if its log has that entry. The field existed for votes, and 0.2.0 ignores it in a response.

raft-rs also takes such a follower for matching up to its commit index. That commits nothing: the deposed leader's quorum has a member that elected a later leader, and that member refuses the entry.

**Cost.** A follower of 0.2.0 sends no such term, so an upgraded leader ignores its commit index. If that follower has erased its rows and the third voter is down, the shard can wait until that voter returns or the follower is upgraded.

**Test.** `commit_no_entry_of_deposed_leader_by_the_commit_index_of_a_removed_copy`, in which L applied the entry before.
