# Versions could repeat after a recovery

From cluster version 7 on, [recovery epochs](../recovery-epochs.md) replace this design and its tests.

**Found by** reading: the first case by the model that built `admin recover`, the second by an independent model-run review.

| Case | Cause | Fix |
|---|---|---|
| The controller lost a bucket, and the name is used again | The new bucket's base came from the catalog, which never knew the lost one | Each era adds [2^44 + 2^43](recreation-passes-export-floor.md) to the base of a new bucket, above both its `version_floor` and the buckets that were [deleted before the recovery](lost-recreation-lowers-versions.md) |
| An object shard lost an import | An import can raise the counter by 2^44, and the recovery skipped 2^36 | The shard adds 2^44, [once](restore-below-recovered-versions.md), to the versions of the buckets that existed at its [reconciliation](recover-splits-bucket.md) |
| The controller lost a deletion and a recreation, so the earlier bucket is current again | Its base is below the lost bucket's | Each of the controller's eras adds 2^41 to that offset |

Raising the shard's counter to 2^44 would be simpler. But each recreation of a name adds the counter to its base, so every name would
be used up after 512 recreations. With the offset, a name pays once.

## What remains

- A lost bucket may have had any `version_floor` up to 2^52, and no survivor need know it. Its creation must be repeated with that floor.
- The skips are constants. They do not cover a name that was recreated several times during the lag, in shards whose counters imports
  had raised near 2^44.

## Cost

Versions jump by 2^44 at the first recovery. An export adds the same to each bucket's `version_floor`. Such versions can be imported into
their own bucket, or into one that the import creates, but not into another bucket with a lower floor.

## Tests

`assign_versions_above_lost_imports_and_import_them_again`, `skip_versions_of_buckets_that_recovery_may_have_lost`, and the version
check of [the simulator's recoveries](../simulated-recovery.md).
