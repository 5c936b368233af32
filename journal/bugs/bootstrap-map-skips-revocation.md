# A start without its map could resume a link without revoking its suspension

An independent model-run review of the fixes to read errors suspected it by reading. A second one showed it in a unit test, and not on real processes.

- **Symptom.** A node resumed a link although an arbiter still held the suspension. That arbiter could later confirm it to a rolled-back disk, which can lose acknowledged writes.
- **Cause.** A link needs no revocation if the map lacks both its peer and the arbiter, and neither is a peer, because they are then decommissioned. A start
  with an unreadable, corrupt or missing `map` has the bootstrap's, which lacks every added node.
- **Fix.** A map of version 1 proves no decommission. Each one raises the version.
- **Cost.** After such a start, a link to a node that really is decommissioned stays suspended until the controller has sent the map.
- **Limit.** A later map that is older than the addition of both nodes has the same effect. A node writes its map whenever that gains a node.
- **Test.** `skip_revocation_only_if_a_map_after_the_bootstrap_lacks_peer_and_arbiter`.
