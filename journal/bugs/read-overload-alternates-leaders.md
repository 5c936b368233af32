# During a zone's outage, one read stall makes all leaders alternate without end

**Found by** an independent model-run review of [the previous fix](hung-reads-during-outage.md), which caused it.

**Symptom.** One of three nodes was down. Each other disk was limited to 100 reads per second, and served 70. After one disk had stalled for 8 s, all 12 leaders moved between the two
nodes every 6 to 8 s, and 1,098 of 4,904 later gets failed. None failed without the stall, or before that fix.

**Cause.** The second node was overloaded by the shards of both. It took that for a fault of its disk, and transferred all leaders, its own included.

**Fix.** Reads that still finish, and that became slow within a minute of a peer's slow disk, are `ReadFault::Overload`. Without a fast quorum, such a node transfers only the shards that prefer the other voter.
Reads that hang still move all leaders.

**Rejected.** Reverting: hung reads would again keep their leaders for the whole outage. Moving leaders only for hung reads: a disk limited to five reads per second would keep them too.

**Cost.** During an outage, a disk that turns slow without hanging, within a minute of a peer's, keeps its own shards.

**Test.** `share_leaders_again_after_read_stall_while_third_voter_is_down` fails without the fix.
