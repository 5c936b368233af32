# Outcome lookups in a missing bucket took a node beyond `memory_mib`

**Found by** reading, in a model-run test of the limits. Real processes then showed it.

**Symptom.** 6,000 concurrent `get_outcome` calls for a bucket that does not exist took a node with `memory_mib = 256` to 433 MiB. For an existing bucket it used 71.

**Cause.** Each call rewrites the name's [fences](../outcomes.md#lookups-without-a-bucket), up to 17 KB. Admission charged it its own size of about 50 bytes, so the write window admitted all at once.

**Fix.** The request is charged the size of a full row of fences. The same calls then peaked at 174 MiB.

**Cost.** More of such a burst gets `retry_later`. Each call still logs the whole row; one row per ID would be a new format.

**Test.** `stay_within_memory_limit_under_outcome_lookups_in_a_missing_bucket`. An earlier form of it measured 221 MiB at a limit of 128 without the fix, and 126 with it.
