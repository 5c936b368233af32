# A slower follower never counted as caught up

**Found by** an independent model-run test of faults, on real processes.

**Symptom.** With one zone 150 ms away and 1,000 puts/s on a shard, a wiped node had all its rows, but stayed unready, and the standbys stayed, until the writes stopped.

**Cause.** "Caught up" meant within 16 entries of the commit index. The nearer follower sets that index, so the other trails by the rate of entries times the difference in latency.

**Fix.** The leader samples how long each follower takes to acknowledge the last entry (`catch_up/latency.rs`). A follower has caught up if it has every committed entry, or if that time is within its round trip, two of its syncs and 150 ms. The confirmation of a rebuild, the removal of standbys, the promotion of a move's target and the return of leadership all use that one test.

**The opposite mistake.** A live voter that acknowledged nothing was always within 16 entries, because nothing committed without it. The standbys were therefore never used, and the shard stalled. That was a suspicion from reading, and the second test confirmed it. A voter whose acknowledgement is 1 s overdue now counts as failed for that purpose. The margin is long because standbys double the log writes, which would worsen an overload.

**Safety.** No quorum rule changes. The test only decides when a leader proposes a change, and whether it also sends to its standbys.

**Cost.** A follower that trails by a few entries counts as caught up one or two ticks later.

**Tests.** `count_distant_voter_as_caught_up_under_steady_writes` and `commit_on_standbys_while_live_voter_acknowledges_nothing`. Both timed out before.
