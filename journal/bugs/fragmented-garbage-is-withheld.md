# A key with many extents listed none of its garbage

**Found by** an independent model-run test of the documented assumptions.

**Symptom.** While versions kept 21,000 extents of a released blob, neither its gaps nor another blob of the key were listed.

**Cause.** A listing skipped the whole key if the remainder could exceed a response.

**Fix.** The listing keeps the lowest 20,000 extents, and the leader divides the garbage row at that bound. The page has the lower part once the division is applied. The upper part is an ordinary row that follows it.

**Rejected.** An offset in the token, with an ID only for the last piece. A collector that acknowledges pages out of order would leak the others.

**Result.** Exactly the gaps are listed: 21,000 in 0.3 s, and 210,000 in 13 s and 37 MiB, on a busy machine. **That time grows faster than the job,** because each of the key's pages reads all its versions.

**Remains.** An entry of a deleted bucket still waits while a recreated bucket references over 20,000 extents of it.

**Tests.** `list_exactly_the_gaps_of_a_key_with_many_extents_in_one_pass`, `list_the_lower_part_of_a_row_only_once_its_division_is_applied`, `keep_every_byte_on_its_side_of_a_split`.

**Independent check.** A model-run test found no fault. Five collectors with two ages listed a row with 45,000 kept extents, and acknowledged at random, during deletions of versions, a split and failovers.
In eight rounds, four beside nodes of 0.4.0, they got exactly the released bytes.
