# After a recovery, an active hold no longer covered its recreated bucket

**Found by** an independent model-run test of recoveries.

**Symptom.** The controller's survivor had missed a bucket's recreation. After the recovery, all 50 locations that the hold on its name protected were listed as garbage.

**Cause.** The recovery took the bucket from the nodes' copies of the catalog, but the hold had only the survivor's bucket IDs. The next policy narrowed the shards' scope to those.

**Fix.** A recovery [widens](../../crates/controller/src/retention/recreation.rs) each hold on names to all later IDs, as a creation does. The next tick narrows it to the catalog's buckets of those names.

**Test.** `cover_a_recreated_bucket_that_a_recovery_takes_from_a_copy_of_the_catalog`.
