# A second node whose engine accepts no write keeps its leaders

**Found by** the simulator's lasting faults, in at least 6 of the first 1,100 runs.

**Symptom.** The engines of two or more nodes accepted no write, while their logs worked. Only the first counted as down. Another kept its replicas, or received those of the first.
A shard that it led refused writes for over 10 s, although one voter and both standbys were healthy.

**Cause.** No stall started [while a running peer had that pressure too](hung-flushes-stop-reads.md), because two stalled nodes would leave their common shards without a quorum for reads.
The rule was per node, and knew neither zones nor standbys.

**Fix.** The workers of a node that accepts no write report whether any of their shards lacks a quorum of other live members that do. The peer's pressure prevents the stall only then.
Two nodes that decide at the same moment each leave the other out, so they cannot both remove a shard's last quorum. The simulator now injects this fault like any other, also in a whole zone.

**Wrong guess.** That this was enough. With few peers, the first node took the second for an overload and ended its own stall after 3 s, just as the second one began. That now takes 4.5 s.
The first version also still required most live peers to accept writes. A zone of three stalled nodes beside two zones of one never met that (seed 1791 near `0889ecf`).

**Cost.** Reads that need a stalled node resume 1.5 s later in a real overload.

**Limit.** Two voters of one shard that stall before it has standbys both stay up, so that the shard serves reads. It accepts no writes, as after any loss of two voters.

**Tests.** `fail_over_from_second_node_whose_engine_accepts_no_write` took 10.1 s without the fix. `serve_reads_on_second_node_whose_engine_accepts_no_write_without_standbys` checks the other side.
`stall_beside_rejecting_peers_if_each_shard_has_another_quorum` covers the zone.
