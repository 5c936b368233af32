# Writes waited for a snapshot after a standby's handoff

**Found by** an independent model-run test of faults, as 12 to 29 s without writes.

**Symptom.** Voter A commits on the standbys a and b. Voters B and C return, and the zone of A and a fails before either has caught up. B takes
b's entries and leads, but commits nothing until C has installed its snapshot.

**Cause.** B needs C for the quorum {B, b, C}, and C needs a tail. A tail must start at an entry that two voters have, or the standbys would
release entries of which one zone has the only copy. B counted only acknowledgements to itself as a leader, and A had sent none.

**Fix.** A replica remembers the latest leader that it has followed in this process. If that is the third voter, and the commit index is at an entry of that
leader's term or an earlier one, the third voter has the entry (`has_applied_entry`).

## Safety

Let t be the term in which B last followed A, and P the entry at B's commit index, with a term of at most t. Some leader committed P in a term u.

| Case | Why A has P |
|---|---|
| u < t | A was elected with every committed entry, and its log was synced before its vote requests left |
| u = t | With standbys, a leader commits only what it has synced |
| u > t, and B led u | Impossible. In this process, B's commit index would be at an entry of term u. Before it, B's survey would have raised its term to u, and it would not have followed A in t |
| u > t, and another voter led u | B did not follow it, so the quorum lacked B. If A has a whole vote, the quorum had A. If A is the absent voter, it had the voter that is offered the tail, which then starts none |

B has P too, synced since its election. The condition that A is complete is unchanged.

**Remaining.** B grants no tail if it has not heard A in P's term: it restarted after A failed, or was paused while A was elected. A may then have a tail itself.

**Cost.** None. No format changes.

**Tests.** `commit_on_incomplete_voter_after_handoff_from_standby` and `keep_writes_when_zone_that_took_handoff_is_lost_before_tail_is_applied`. On six real nodes, with 112 MB to repair at 2 MiB/s, the shard took a write after 1.9 s instead of 44 s (one run each).
