# A restore in the source trusted what `admin recover` had left

**Found by** two independent model-run tests.

| Symptom | Cause | Fix |
|---|---|---|
| 500 restored keys named collected bytes | The recovered controller listed a hold whose release it had lost, so the inventory was not read | The inventory is always read, and is required after a recovery |
| 200 keys got collected locations in place of the backup's | A metadata update gave a record whose relocation was lost a higher revision | A revision of a later epoch proves nothing. The restore puts the backup's locations, and takes the record's only if the shard's fingerprints refuse those |
| The first put failed with `cursor_expired` | The recovery had lost the backup's hold | The puts name the `recovery` hold |
| The records of a deleted bucket stayed, with exit status 0 | A bucket that existed neither at `--as-of` nor later was not selected | Every current bucket is selected, and the keys of such a one count as revived |

**Cost.** After a recovery, a restore without an inventory needs `--without-source-inventory`. A key that was relocated in a later epoch costs a refused put.

**Tests.** [`recoveries.rs`](../../crates/cli/tests/end_to_end/restore/recoveries.rs).
