# An import restored collected bytes

**Found by** an independent model-run test of the object model. A key was put and exported, put again with the same locations
over five minutes later, deleted and collected. The import of the export exited with 0, and the record named deleted bytes.

**Cause.** An acknowledgement left two bounds per stripe: the highest version and the earliest modification time of the
*records that had released* bytes. Any other record can hold the same bytes. The first put was older than the bound, and
a later export's version can be higher than the other bound. No bound on versions or times describes a set of bytes.

## Options

| Option | Drawback |
|---|---|
| Widen the bound at a put that retains bytes | Fixes this trigger only. An imported record's predecessors and successors were never seen here |
| Refuse every import once the stripe has collected anything | Sound, but a restore fails as soon as its target collects one entry |
| A tombstone for every removal, forever | Deletes never return their space |
| A Bloom filter per stripe | Saturates in any real bucket, even during a restore |
| **Tombstones up to a limit, then refuse every import** | A busy bucket needs `restore_deleted` for records that it never held |

Only the last was built. Its drawback is unavoidable in bounded space: some two sets of deleted keys leave the same state, so a
key that is in just one of them must be refused after both.

**Fix.** `tombstones.rs` replaces the bounds. An acknowledgement stores a hash and the extent of each location, under the key.
`tombstone_retention.rs` keeps 256 KiB per stripe for good, and any amount while imports continue. The flag that a stripe has discarded its
tombstones is the widest value of the old bounds, so 0.2.0 reads it correctly. Bounds that 0.2.0 wrote count as that flag, because they have this bug.

The first draft let a new leader's sweep judge tombstones before the bucket table was loaded. Nothing else had needed the table without a request.

## Other places

| Place | Result |
|---|---|
| A higher or a lower version with the collected bytes | Had the same cause; fixed |
| Bytes of collected parts | Had left no bound; they now leave a tombstone |
| A recreated bucket | Accepted a higher version with the bytes of its predecessor; see [import-refused-after-unrelated-bucket.md](import-refused-after-unrelated-bucket.md) |

## Cost

- Until a stripe discards its tombstones, each delete and acknowledgement writes one more row, and two during the first 256 KiB.
- Up to 256 KiB per stripe stay, with the names of deleted keys, and each pass of the sweep reads them.
- After the discard, imports above the old `max_version` or below `min_modified_at` are refused too. Before it, imports of other keys no longer are.
- Format: a kind of row that 0.2.0 reads as an aborted outcome, and from cluster version 6 a suffix of the stripe's row.

**Tests.** In `crates/objects/tests/imports`: `refuse_collected_bytes_that_a_later_put_had_retained`,
`refuse_any_version_with_collected_bytes_and_no_other`, `retention.rs`, and the reference model in `model.rs`. That runs 500 seeds; 30,000 passed once.
