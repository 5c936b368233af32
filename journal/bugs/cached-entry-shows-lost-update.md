# `get_bucket` showed an update that a recovery had lost

**Found by** the simulator, in seed 37784 at `fb8d7887`.

**Symptom.** `admin recover` lost the update that had turned on versioning, in the catalog and in the shards. A client that had cached it still returned `versioning: true`, while another client's put kept no version.

**Cause.** `get_bucket` returns its cached entry if one shard confirms it. A shard without stored settings confirmed any entry, because a bucket that was never updated has none.

**Fix.** The shard must also have the entry's `generation`. Settings are published only after every shard has them, so only a recovery makes that fail. The client then asks the catalog.

**Limit.** By reading, a shard that kept the update still confirms it, while a recovered one may not have received it again. That is the [documented window](../../docs/design/bucket-descriptors.md) of a recovery.

**Test.** `return_no_cached_update_that_a_recovery_has_lost`.
