# A stored partition scanned nothing, or another bucket, in a restored cluster

**Found by** an independent model-run test of the clients.

**Symptom.** After a restore into another cluster, `scan_objects` with a stored partition ended without an entry or an error. If the target had an unrelated bucket with the source's ID, it returned
that bucket's records under the partition's name. `read_changes` claimed that the bucket had no feed.

**Cause.** A partition has a name and a layout, and the client trusted both. A shard takes an unknown bucket ID for an empty bucket.

**Fix.** Each page of a scan, and a feed's first page, finds the layout in the name's catalog entry: the cached one, then a node's, then the controller's. Otherwise it is `no_such_bucket`.
A feed whose name has purged buckets still asks the shards, which alone can tell its end from a gap.

**Rejected.** A cluster ID in the partition: its encoding is fixed, and stored ones would lack it.

**Cost.** A client's first page for a bucket takes one more request.

**Test.** `refuse_the_partition_of_a_bucket_that_the_catalog_lacks`.
