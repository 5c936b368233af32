# A restored bucket answered `not_committed` for writes that it had restored

**Found by** an independent model-run test.

**Symptom.** After a restore or an import, 100 of 100 lookups of committed request IDs returned `not_committed`, on which an application deletes the bytes. Repeated requests were applied again.

**Cause.** Outcomes are not copied, and a shard takes a missing outcome as proof.

**Fix.** A bucket that is created with `is_restored` gets the catalog's bound for purged buckets, which clients of every release obey. Cached entries would miss a later change of that bound.
So an import into an existing bucket, and a restore of a bucket that a recovery has lost, [store the time](../../crates/cli/src/backup/outcomes.rs) in each shard's descriptor. An earlier ID is then `expired` unless it has committed there.

**Wrong guess.** The controller first inferred a restore from a high `version_floor`, which would have covered callers of `import_object`. The simulator reported premature expiries in its ordinary buckets with a floor.

**Cost.** A write whose ID predates the import gets `request_expired`. An import into an existing bucket waits 0.5 s for the writes in flight.

**`import_object` alone.** A second model-run test added a rule that needs no descriptor: while an imported record is current, the key's IDs up to 0.5 s after its `modified_at` are `expired`. Without that margin, 29 of 500 lookups still got `not_committed`.
That misses a noncurrent version and a later revision, because a lookup reads only the record, and a revision has no time. Raising the descriptor's time with each import was rejected without a trial:
it would refuse the delayed writes of all other keys, and would reach only the shards with an import. [A later fix](import-object-denies-committed-write.md) covers both.

**Not covered.** A node of an earlier release, for which [imports are refused](import-beside-earlier-release.md). An ID that was ahead of the clock has [its own fix](restore-denies-future-request.md).

**Tests.** [`migrations.rs`](../../crates/cli/tests/end_to_end/restore/migrations.rs) and `restore_into_buckets_whose_deletion_a_recovery_has_lost`.

That rule first replaced this cluster's own failed outcomes too, which `open_the_fixture_of_each_release` showed. It now applies only to IDs without a stored outcome.
