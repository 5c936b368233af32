# Versions, uploads and import

**Problem.** These writes read more rows than a put, some by scanning, and a plain put may not pay for them.

## Reading rows that are in flight

| Option | Drawback |
|---|---|
| An ordered overlay of all unapplied rows | Every versioned put maintains it, and each read job copies a part of it |
| **The write blocks its key and waits for the earlier proposals** | One such write per key and commit round trip |

Only the second was built. One upload takes 680 parts/s, which is 3.4 GB/s at S3's smallest part. Imports of different keys
overlap their waits, and reached 75% and 90% of the rate of puts. Versioned puts and deletes read no history, so they
do not wait.

## Rows

The current record stays in its family, and history has its own, so gets and listings skip nothing. A marker is a record row
without content. A repeated completion needs no row either: the record's digest covers the upload ID.

An import must order two imported versions by number, because their source's clock may have stepped back, and an import
against a local write by time, because their numbers are unrelated. The lowest bit of the digest marks an imported record, so
rows did not grow. Renumbering an import above a local write was rejected: the next incremental import would then be lower
and be skipped. An import raises the shard's counter, the option that [versions.md](versions.md) rejects, so it needs the
administrator role and is limited to 2^44.

A bucket with an open upload is not empty. Aborting uploads during the deletion would need an unbounded write after the fence.

## Cost to plain operations

`cargo run --release -p zonemeta-objects --example measure_machine`, on `19bd276` and its parent, alternately. The machine was
overloaded, and each pair of runs is listed because the noise exceeds the differences.

| Request | Before, ns | After, ns | Proposal bytes, both |
|---|---|---|--:|
| Create | 958, 882, 927, 1,120, 552 | 988, 1,002, 975, 997, 605 | 152 |
| Overwrite | 2,548, 2,394, 2,473, 3,070, 1,620 | 2,501, 2,518, 2,477, 2,559, 1,552 | 305 |
| Get | 488, 452, 477, 587, 286 | 482, 491, 489, 532, 315 | 0 |
| Delete | 3,131, 2,987, 3,205, 3,861, 1,957 | 3,095, 3,216, 3,242, 3,348, 1,951 | 269 |

Creates were 3 to 14% slower in four pairs of five, or about 50 ns. Under cachegrind the whole program, with its harness,
executes 19.19 billion instructions before and 19.00 billion after. A write request is one byte longer, and a later commit
adds six bytes to each proposal.

The client's `measure_core` gave 1.10, 1.14 and 1.10 µs per get before, and 1.25, 1.25 and 2.04 after; per put 1.43, 1.46 and
2.42 before, and 1.75, 1.41 and 2.64 after. Gets may be 0.1 µs slower there; an idle machine has not confirmed it.

## Do the tests detect bugs?

The checker for these operations searches for a linearization of each key in a reference model. It first ran out of states on
writes with long unknown intervals; pruning every state that has passed a pending write's version fixed that. Between 2 and 6% of the
keys have an outcome that expires unknown, and get only the check of their locations.

| Patch in `crates/simulator/mutations` | Seeds to the first failure |
|---|--:|
| `list-retained-version` | 3 |
| `list-young-garbage` | 4 |
| `leak-unused-parts` | 9 |
| `read-before-apply` | 2 |
| `forget-acknowledged-outcome` | 2 |

## An import can restore a deleted object

0.1.0 accepted this, because refusing it exactly needs a tombstone for every version that was ever deleted. But the result
is a record whose bytes are gone, with no error. A refusal may be conservative if it is an error that the caller can override.

| Option | Drawback |
|---|---|
| A tombstone for each collected version | Deletes would never return all space |
| Refuse versions that the bucket can have assigned | The counter is shared, so a migration with version 1 fails in a new bucket. Misses imported versions |
| Refuse exports older than the grace period | `import_object` has no export time, and `min_age_ms` collects earlier |
| **The key's garbage rows, then two bounds per stripe** | Refuses some versions that were never deleted, once the bucket has collected garbage |

Only the last was built. The bounds change at an acknowledgement, so a bucket that collects nothing refuses nothing wrongly.
The garbage row's UUID implies the modification time of an overwritten put; only other releases record it themselves.
