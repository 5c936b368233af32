# A tag edit that undoes a relocation

## Problem

A model that played an adopter of 0.3.0 found two races on a running cluster:

1. A front end reads a record. Repair relocates it from volume 4 to 9. The front end puts new tags with `if_version`, which holds,
   because a relocation keeps the version. The record points to the dead volume, and the good copy is garbage.
2. A purge lists a trashed version. The user restores it by deleting the marker. The purge deletes the version for good.

`if_latest_version` ends the second. `if_revision` and `update_metadata` end the first only for programs that are rewritten.

## Options for unchanged programs

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A relocation assigns a new version | Versions name history rows, and applications store them. An unconditional put would still undo the relocation |
| `if_version` fails once the revision differs | A fresh get returns the same version, so the edit could never succeed |
| A put reads the key's garbage rows and tombstones | A range read, and both are gone after collection or a discarded stripe |
| A put with the same checksum keeps the current locations | It silently drops a deliberate upload, and misses an append |
| A separate row for each key | It would outlive deletes, but every put of a new key would need a second read, and the row a purge |
| **Fingerprints in the record's row** | Chosen. A put reads that row anyway |

## Design

The fingerprints lie between the packed record and the trailer, whose new digest variant has their length. A get returns only the
packed record, so a client of 0.3.0 never sees them. A key without relocations has the same rows as before, and its puts make two
tests for an empty slice. The refusal is the existing `PreconditionFailed`, which such a client can decode. The price is a
message that names both possible causes.

A fingerprint is the location with a 48-bit hash for its blob ID, so the extent arithmetic of garbage applies, and a relocation of half an
extent refuses only that half. 10,000 fingerprints of whole blobs take under 101,000 bytes.

**Safety.** A put fails if its bytes, less those of the current record, overlap a fingerprint. The subtraction lets a fresh get and put
succeed, also after a relocation back to an earlier location. A hash collision only refuses.

**The bound.** Dropping the oldest fingerprints would admit a stale put. Refusing everything at the bound would block plain overwrites of a
large video after its second relocation. So more than 10,000 fingerprints become their set of volumes, which a relocation usually
evacuates, and more than 10,000 volumes become "any". `if_revision` passes these two, because its caller has read the current record.

**Overwrites.** My first design dropped the fingerprints when a put keeps no byte. Then get, relocation, another user's overwrite and an
unconditional stale put restore the dead volume. Keeping all would attach 100 KB to a small successor forever. It inherits the newest 256.

**Old versions.** Restoring a version by get and put races with its relocation in the same way, but the put reads only the current
record. The relocation of an old version therefore also rewrites the current row, with the same revision.

## What is not covered

- A put after a delete of the current record, since no row is left to read. Behind a marker it would take a range read for every new key
  of a versioned bucket. An edit with `if_version` fails there anyway.
- Relocations before cluster version 7, and those in the source of an import that the target never saw.
- One refusal is more than necessary. If two versions share a location and one is relocated, a put that copies the other fails until that is
  relocated too, unless it is the current one. The shard cannot tell it from a stale edit. The model test of imports makes such puts, and now expects that.

## Evidence

- The 0.3.0 command line, against a new cluster, read a relocated record, was refused the stale put, and made the fresh one.
- With the comparison disabled (`undo-relocation.patch`), the simulator first fails at seed 6.
- In 3 of the first 200 seeds, the shard let `if_revision` match a delete marker and the reference model did not. The shard now follows
  the model, and `relocate_object`.
- I had not expected `update_metadata` to touch imports. They accepted a later revision only with equal metadata, so after one update in the source
  they would have skipped each later relocation, and kept locations that the source collects.

## Review

A model that had not written the code read the row format, each write that touches it, and the path of each condition from every interface.

| Finding | Evidence | Result |
|---|---|---|
| gRPC skips unknown fields, so a node or proxy of 0.3.0 drops `if_revision` and `if_latest_version` | A purge through a real 0.3.0 proxy deleted a restored object. Over HTTP, that proxy refused it | An upgrade step. This release rejects unknown fields, so later conditions are safe |
| The delete of the current version dropped the fingerprints of other versions. A restore by get and put then named released bytes, even with `if_version` | `refuse_the_earlier_locations_of_a_noncurrent_version_after_a_promotion` | The promoted version takes them over |

0.3.0 fails only on an unknown method, or on a known field number with another wire type. The first would duplicate five methods. The second
needs a field that 0.3.0 can do without: only `timeout_ms` is one, and a delete has two new conditions.

## Relocations behind a marker

A version that was relocated behind a marker recorded that only in its own row. Once the marker was deleted, a newer version was current
again with its old revision, so a restore of the first by get and put passed even `if_revision`. No caller could prevent that.

A relocation now also writes its fingerprints to the key's newest version, which may be a marker, and the deletion of any version passes its
fingerprints to the preceding one. So for each version, it and the newer ones together cover every relocation since its creation. When it is
current there is no newer one, so a put whose condition holds is checked against every relocation since its get. Only the deletion of an old
version that has fingerprints reads one more row. `refuse_the_earlier_locations_of_a_version_that_was_relocated_behind_a_marker` tries each order.

That left one gap, which seed 13084 of `08e8b2b7` found. The deletion of the current record passed its fingerprints only to a version that it promoted, and not to a marker
below it. Once that marker was deleted too, a put could name released bytes, even with `if_revision`. The marker now inherits them. The write had already read its row.
`refuse_the_earlier_locations_after_a_relocation_above_a_marker` fails without that.

## What remains the caller's obligation

**An unconditional put after a delete.** It is indistinguishable from the put of a new object, and the same put is possible without any relocation.

- Within the grace period of the release, the bytes exist, and the put withdraws them from the garbage. The relocation's copy is released by the
  delete, or stays in its version, whether or not the put follows. So the put loses nothing, and promise 7 holds.
- Later, it breaks the rule that the object model has had since 0.1.0: no location may be written longer than the grace period after its release.
  Enforcing that would take a row for every key that was ever deleted, forever, because a put does not say when its locations were read.
- A row that lasts for the grace period is possible. It would help only if the bytes were lost outside zonemeta, as on a dead volume, and would
  cost a second lookup for each new key. We did not build it: zonemeta never verifies that a put's bytes exist, and `if_version` excludes the case.

**Relocations before cluster version 7.** 0.3.0 stores no fingerprint, and a cluster that can roll back must not either, so after the garbage is
acknowledged no trace remains. Only a get from before `admin upgrade` can return such locations. The upgrade steps therefore say to relocate
nothing until then, or to let the edits that were in progress end.
