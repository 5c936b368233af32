# A reported copy discarded the witness that disproved it

**Found by** a variant of [the returning original](returning-original-splits-shard.md) that duplicated a whole zone. No write was lost, but one or two followers on the copy never received another entry, and `admin verify` had no digest of them.

**Cause.** The original acknowledged entries just before it abandoned its disk, so the leader counted on entries that the copy lacked. The leader's witness of the original proved that, and would have made the copy abandon its disk too.
But its node knew the copy only from a report, and discarded the witness as superseded when the original returned on an empty disk.

**Fix.** Only an admitted incarnation supersedes a witness.

**Test.** `keep_witness_of_original_until_reported_copy_is_checked`.

**Wrong guess.** That the process on the empty disk had left the leader waiting for a snapshot.
