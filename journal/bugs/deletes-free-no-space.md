# Deleting every object made a full disk fuller

**Found by** an independent model-run test of storage.

**Symptom.** Deleting 392,000 small, recent objects raised the use of a 64 MiB disk from 41 to 46 MiB, and puts stayed refused.

**Cause.** A deleted record leaves the outcomes of its put and of its delete, which together exceed it. After their retention, the sweep was paced by writes, and a
full disk has none: it purged 256 rows per second and shard.

**Fix of the second part.** While a voter's disk refuses puts, the sweep reads 16,384 rows per second. No outcome goes earlier.

**Test.** `purge_expired_outcomes_within_seconds_while_a_disk_is_full`.

## Still open: the space returns only after the retention

No format frees space for every delete while the promises hold. Until its retention ends, a shard must still answer these exactly, where a never-sent ID gets `not_committed`:

| Question | What it must keep | Did the record have it? |
|---|---|---|
| `get_outcome` of the put | The put's ID and version | Yes |
| A retry of the put, or its ID with other content | A digest of 8 bytes | It had the content instead |
| `get_outcome` of the delete | The delete's ID, with 74 random bits, and its version | No |
| An import of the acknowledged locations | A fingerprint of 8 bytes for each | It had the locations instead |

The caller chooses the delete's ID independently of everything stored, so it cannot be compressed. A delete therefore adds at least 74 bits, and frees at most the record's content less its digest and
fingerprints. A record without locations, checksum or metadata has less content than that, so its delete grows any correct store.

The test's records have about 37 bytes of content that do not compress, and about 30 must replace them. An ideal format would thus free about 7 bytes of 85. Today's adds 15, because each fact is a row of its own.
One row per deleted key was not implemented: it changes the stored format, the sweep and every outcome lookup, and fails for slightly smaller records all the same.

Dropping outcomes early on a full disk was rejected, because a retried write would then be refused although its caller was promised an answer.

The expected failure is `storage/deletes_free_no_space`.
