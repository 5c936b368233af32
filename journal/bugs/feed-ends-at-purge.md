# A deleted bucket's feed ended at its purge from the catalog

**Found by** an independent model-run test of the clients. An hour after the deletion, a named credential and `zonemeta changes` got `no_such_bucket`, the feed's normal end, instead of 20 retained changes.

**Cause.** Both need the catalog entry, and the purge waited only for outcomes and garbage.

**Fix.** At the deletion, each shard stores the end of the bucket's changes in its descriptor. It reports remaining rows until that stamp has expired. `changes --cursor` for a name without a bucket fails with `cursor_expired`.

**Cost.** A deleted bucket with a feed stays in the catalog for its retention. For that long, each write with a caller's request ID to a new bucket of the name takes one more request.

**Tests.** `keep_a_deleted_bucket_in_the_catalog_until_its_changes_expire`.
