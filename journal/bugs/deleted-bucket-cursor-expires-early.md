# A deleted bucket's cursor expired within its retention

**Found by** an independent model-run test of the object model.

**Symptom.** A cursor of age 30 s got `cursor_expired`, with a retention of one day. Another bucket in the same shards had 10 s.

**Cause.** The deletion kept the retention only up to the shard's last change, which can precede the cursor.

**Fix.** It keeps it up to a stamp that the deletion assigns. That stamp also tells when the shard may forget the descriptor.

**Rejected.** Reporting no gap above the bucket's last change. That needs the descriptor for good.

**Result.** The cursor returns all 10 changes, and all 100 with ten times the keys and stripes. That run's time and memory were not measured.

**Cost.** A deleted bucket with a feed stays in the catalog, and holds its shards' logs, for the retention after its deletion, even without a change.

**Test.** `keep_the_cursor_of_a_deleted_bucket_beside_a_feed_with_a_shorter_retention`.

**Independent check.** The original script passed in a model-run test. By reading, a bucket that 0.4.0 has deleted is archived by its last change, so a later cursor can get `cursor_expired` instead of `no_such_bucket`. That skips no change, and was not tried.
