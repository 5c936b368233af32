# A node whose disk hangs is never rebuilt

**Found by** an independent model-run test of consensus.

**Symptom.** On nine nodes with a zone down, node 4's disk hung. It kept its 12 voters, `admin plan` listed it as live, and 11 of 36 shards refused writes once their
standbys were full.

**Cause.** The controller's only evidence is the node's own report. That needs no disk, and set `is_unreachable` only if the process had never heard any peer.

**Fix.** The report sets `is_unreachable` by [the common definition](hung-disk-blocks-restart.md): the node is stalled, or all its peers are down. Liveness is symmetric, because a peer that gets no
frame or heartbeat from a node sends it no healthy echo. A node therefore knows when all its peers count it as down. Reports by leaders about their followers would have needed a new format.

**Other places.** Lost heartbeats, hung flushes and [a worker without connections](worker-without-connection.md) give the same report, and are in the tests. The repair delay and the choice of
targets read the same health.

**Cost.** A healthy node all of whose peers have failed counts as down for the planner. Its shards have no quorum then, so none can move.

**Test.** `report_node_as_unreachable_and_unready_while_it_is_down`. On real processes, all 12 voters were rebuilt 22 s after the hang (one run).
