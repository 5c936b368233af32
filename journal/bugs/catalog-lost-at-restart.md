# After a restart of all nodes, no shard served until the controller had a quorum

**Found by** an independent model-run test of consensus.

Two of the controller's voters were down, and the other seven nodes lost power. 30 of 36 shards elected leaders, but every request
failed with `timed out reading the bucket catalog`.

**Cause.** A node's copy of the catalog was only in memory, and only the controller refilled it. A rolling restart erased the copies in the same way.

**Fix.** The node stores its copy in the file `catalog`, on the background pool, within a second of a change, or every 40 s at 200,000
names. A stale copy is as safe after a restart as before: shards reject the ID of a deleted bucket, and [of a lost one](recover-splits-bucket.md).
The latter [needs cluster version 6](stored-catalog-keeps-lost-bucket.md), and so does the file. A missing or unreadable file is an empty copy.

A bucket that was created just before all nodes lost power may be in no copy, and still needs the controller.

**Cost.** One more file, which 0.2.0 ignores.

**Test.** `catalog_copies::keep_catalog_across_power_loss_of_all_nodes`.
