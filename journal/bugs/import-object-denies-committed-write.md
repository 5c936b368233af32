# `get_outcome` denied a write that `import_object` had copied

**Found by** an independent model-run test of [restored buckets](restored-cluster-denies-committed-writes.md).

**Symptom.** The source's request ID was `not_committed` once the imported version was noncurrent or replaced, or if it was that of a relocation. An application deletes the bytes on that answer. A repetition of the write was evaluated again.

**Cause.** The lookup read only the current record, and compared the ID with its `modified_at`, which a revision does not change.

**Fix.** Every import keeps its own outcome, longer than that of any earlier request ID, and its digest marks it as an import. A request without an outcome therefore [searches for a later import](import-search-reads-all-outcomes.md) of its key,
and is `expired` if there is one. The machine state has the time of the shard's latest import, so only earlier IDs pay for that search.

**First attempt.** It stored no time. Every lookup without an outcome then took a read job, as after each failover, and writes could not afford the reads at all, so a repetition still took effect.

**Cost.** An optional field of the machine state, from cluster version 8 on, for one outcome retention after an import. A write that races with an import of its key gets `request_expired`,
and one that timed out before it is `expired` instead of `not_committed`. While a shard imports, its other writes often take a read job.

**Simulator.** Its checker skips a key that has a write without a known outcome, and imports now make such writes common. It therefore takes an ID that expires within the retention as not executed, and checks that.

**Tests.** [`outcomes.rs`](../../crates/objects/tests/imports/outcomes.rs), and `expire_the_put_of_an_imported_version_that_is_no_longer_current`.
