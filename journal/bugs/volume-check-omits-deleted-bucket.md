# `find_volume_references` omitted the garbage of a deleted bucket

**Found by** an independent model-run test of objects. After a recreation, the partition of the name listed 20 garbage entries and no reference to their volume.

**Cause.** The scan visited only the bucket ID in the partition.

**Fix.** With `sealed_at`, it visits every bucket of the name that the caller may use, as the garbage listing does.

**Cost.** One read of the catalog per page of a bucket's partition.

**Tests.** `test_find_volume_references_in_every_bucket_of_a_name`.
