# The alerts took an isolated node for unavailable shards, and missed a hung one

**Found by** an independent model-run test of the operator's tools, in Prometheus 2.34.

**Symptom.** One node of six was cut off from its peers, but not from Prometheus. Every shard had a leader, yet the critical `ZonemetaShardsUnavailable`
fired, and `ZonemetaNodeDown` did not. The metrics were the same for an isolated zone, and for a node that returned after its decommission. A node
with a hung disk differed from a healthy one only in `zonemeta_ready`, which no rule read.

**Cause.** The first rule summed the voters that hear no leader, on any node. The rules for nodes and zones read only `up`.

**Fix.** Only ready nodes count toward leaderless replicas. The controller's `zonemeta_unreported_shards` covers the others. A node that is not ready counts as down.

**Cost.** `ZonemetaNodeDown` also fires during a rebuild, and for a decommissioned node that is still scraped. In a zone of one node, `ZonemetaZoneDown` does.

**Test.** `hung_node`, `isolated_node` and `isolated_zone` in [`test_alerts.py`](../../tools/alerts/test_alerts.py).
