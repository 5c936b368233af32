# A stalled node counted as live again once it had no replica

**Found by** the simulator's lasting faults, in two runs.

**Symptom.** A node's engine accepted no write, and its replicas were rebuilt elsewhere. Seconds later the planner moved two back to it. Another zone failed just then, and both shards refused writes.

**Cause.** A [stall](hung-flush-keeps-leaders.md) needed live peers without write pressure. A node without replicas has no peers, so its stall ended, or never began.

**Fix.** A node without peers can stall. Apart from the pressure's end, a stall ends only if a running peer rejects writes too.

**Cost.** A stalled node stays down through the loss of all its peers, so it serves no reads with the first that returns.

**Test.** `stall_without_peers_and_stay_stalled_beside_silent_ones`.

## A burst on the peers

In seed 7203 at `026646c`, two of a stalled node's four live peers rejected writes for a moment during a zone's outage. That ended the stall for 4.5 s, in which the node caught up and
its shard released its standbys. The shard had no quorum once the stall returned. The peers' pressure must now last 3 s, so reads that need the node resume that much later.
A longer overload can still cause this. The test is `end_stall_only_after_lasting_pressure_on_peers`.
