# During a zone's outage, a node whose reads hang keeps its leaders

**Found by** an independent model-run test of the core.

**Symptom.** Nine nodes lost a zone. 31 s later, the reads of a survivor's disk hung. It kept its leaders, and 129 of 888 gets failed from 15 to 30 s after that. In other runs,
up to three shards took no put for all 40 s. With all zones running, the leaders moved and no get failed.

**Cause.** [Slow reads](slow-reads-keep-leaders.md) set the same flag as slow syncs, and a transfer needed two live voters without it. That is right for syncs, because every commit still waits for
the slow disk. A follower reads nothing, so one fast voter is enough.

**Fix.** A node whose reads are still slow 3 s into their penalty transfers its shards to any voter that is not slow, also if that one's syncs take over 100 ms. No message changes.

**Rejected.** Transferring at the first sign. If a zone's loss overloads both remaining disks, the first to show it would double the load of the other. A peer that turns slow within the 3 s prevents the transfer.

**Not covered.** With ten sequential readers and a limit of five reads per second, the disk does not count as slow, with or without an outage. Up to a fifth of the gets then exceeded a timeout of 2 s.
With 40 readers, the leaders moved within about 6 s.

**Cost.** Requests that need the disk fail for about 5 s. The other voter then serves all reads of those shards. If it turned slow under them, the leaders alternated between the two nodes, which was [fixed later](read-overload-alternates-leaders.md).

**Tests.** `move_leader_from_node_whose_reads_hang_while_third_voter_is_down` fails without the fix. `keep_leader_through_short_read_stall_while_third_voter_is_down` and
`report_read_fault_only_while_the_last_peer_stays_fast` cover the delay. On real processes, 0 of 5,754 gets failed in the same window.
