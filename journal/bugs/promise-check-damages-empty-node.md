# The promise check damaged a node without replicas

**Found by** the promise check itself, on nine nodes: `flip_last_batch_with_dead_witness` reported "no shard of node 3 acknowledged a write".

**Cause.** The scenario sent no write. `repair_node` had rebuilt all of node 3's replicas elsewhere 40 s earlier, and the recorded `get_status` of that moment lists it as a voter of none of 188 shards.
[Balancing waits](../../docs/design/placement.md#when-balancing-waits) for 30 s after a zone returns, and the scenarios in between had failed two zones. The node got replicas again later in the run.

**Fix.** The scenario chooses among the nodes of its zone that have a voter of a probed shard. It still fails if none of that node's shards acknowledges a write. The system did not change.

**Test.** The recorded status of the failed run excludes node 3 under the new rule. The scenario runs in every round.
