# At cluster version 5, a lost bucket took writes even after a restart

**Found by** an independent model-run review of the recovery's fixes.

The controller was recovered before `admin upgrade`, and lost a creation and a recreation. After a restart of every node, all of them
still acknowledged puts to the lost buckets. The upgrade's reconciliation then made those puts unreachable. With 0.2.0, the restart had ended that.

**Cause.** The [stored catalog](catalog-lost-at-restart.md) is safe because shards reject lost IDs, which they do only from version 6 on.

**Fix.** A node stores its copy only from that version on.

**What remains.** As in 0.2.0, a node or client that has cached a lost bucket writes to it until its restart or `admin upgrade`. While the
controller is silent, a restarted node can also copy the entry from such a node.

**Cost.** Until `admin upgrade`, names resolve after a restart of all nodes only once the controller has a quorum.

**Test.** `catalog_copies::store_catalog_only_once_shards_reject_lost_buckets`.
