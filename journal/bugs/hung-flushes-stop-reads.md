# Two hung flushes stop the reads of their common shards

**Found by** an independent model-run review of [the detection of hung flushes](hung-flush-keeps-leaders.md).

**Symptom.** The flushes of two of six nodes hung. Both counted as down, and 6 of 24 shards served no reads. Release 0.2.0 served them all.

**Cause.** A node stalled itself if most of its peers accepted writes. That leaves each of its shards a quorum only on three nodes, which is what the test had.

**Fix.** No stall starts while any peer that exchanges heartbeats reports a write pressure of 1 or more, whether it is live or stalled. The node is then only [slow](throttled-disk-keeps-leaders.md),
which moves the leaders of the shards that have two fast voters.

**Other places.** A hung log or worker stalls a node whatever its peers do, as in 0.2.0. A dead peer does not prevent a stall, because standbys replace a second voter only if it is down. Its common shards
serve no reads unless they have standbys.

**Cost.** The replicas of a node that is only slow are not rebuilt. The common shards accept no writes until one of the two nodes recovers or stops. [A later fix](second-write-stall-keeps-leaders.md) exempts nodes whose shards have a quorum without both.

**Test.** `start_no_stall_while_running_peer_rejects_writes_too`.
