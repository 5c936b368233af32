# Without the controller, one restarted node made healthy shards unreadable

**Found by** an independent model-run test of the controller.

The controller had no quorum, and one node restarted. Over a third of new clients failed with `timed out reading the bucket catalog`,
although six live nodes had it.

**Cause.** The restarted node's copy was empty, and after one node's miss a client asks only the controller.

**Fix.** The copy is now [stored](catalog-lost-at-restart.md). That leaves a node with an empty disk, and one that was down while a bucket
was created. So while the controller is silent, each node fetches one page of another node's copy a second, with its exchange of the
registry. These entries do not advance the version from which it follows the controller.

Letting the client ask more nodes would not help released clients, and would multiply the requests for every name that does not exist.

**Cost.** Up to 1,000 entries a second for each node, while the controller is silent. A wiped node needs a second for each 1,000 names.

**Test.** `catalog_copies::copy_catalog_from_another_node_after_wipe`.
