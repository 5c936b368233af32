# A second node whose engine accepts no write keeps its leaders (open)

**Found by** the simulator's lasting faults, in at least 6 of the first 1,100 runs.

**Symptom.** The engines of two or more nodes accepted no write, while their logs worked. Only the first counted as down. Another kept its replicas, or received those of the first.
A shard that it led refused writes for over 10 s, although one voter and both standbys were healthy.

**Cause.** No stall starts [while a running peer has that pressure too](hung-flushes-stop-reads.md), because two stalled nodes would leave their common shards without a quorum for reads.
The rule is per node, and knows neither zones nor standbys. A transfer needs two fast voters.

**Why it is open.** A stall covers all shards of a node, and is harmless only if each that it shares with the other node has standbys. That needs a verdict per shard, which was not attempted.
The simulator therefore injects this fault at one node per run.

**Workaround.** Stop the affected nodes.

**Test.** `known_issue_fail_over_from_second_node_whose_engine_accepts_no_write`.
