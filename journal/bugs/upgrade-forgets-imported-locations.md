# An upgraded cluster forgot that a bucket had imported locations

**Found by** an independent model-run test of the fixes to imports. Under 0.2.0, a bucket imported version 10. After the upgrade, its bytes were collected
and the bucket was deleted. An import of version 5,000 with those bytes then succeeded. 0.2.0 refused it.

**Cause.** Shards store `has_foreign_locations` only from cluster version 6 on, and took its absence for false.

**Fix.** The controller stores its counters at `admin upgrade`, and treats every earlier bucket as having imported locations. Setting the flag when a
shard releases an imported record was rejected: it misses records that 0.2.0 replaced, and buckets that it deleted.

**Other places.** A bucket that a controller of 0.2.0 recreated keeps its base, which can be below 2^44. It accepted versions above its predecessor's,
as under 0.2.0. That was [fixed later](import-undoes-deletes-of-previous-release.md).

**Cost.** The next bucket of such a name starts at version [2^44 + 2^40](lost-recreation-lowers-versions.md), once, and imports of locations into it need `restore_deleted`. Format: one row of the controller, from
cluster version 6.

**Test.** `assume_that_a_bucket_from_before_the_upgrade_has_imported_locations`.
