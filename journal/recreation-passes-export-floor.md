# A bucket that was created again after a recovery passed the floor of an export

**Found by** an independent model-run review of the fixes to versions, and shown on the controller's state machine.

A bucket was exported and deleted, the controller was recovered, and the name was used again. That bucket started just above 2^45, where a
restore of the export starts too, so both assigned the same versions.

**Cause.** The recovery's skip for a lost bucket equalled the export's margin.

**Fix.** The skip is 2^44 + 2^43. A lost bucket's imports and the recoveries of its shards add 2^44 together, not each, so that still exceeds its versions.

**What remains.** An export cannot bound a later bucket of its source, which may have any floor. Without a floor, two steps of 2^44 pass the
margin: two recoveries while the name is deleted, or a recovery of the successor of a bucket that was recovered, had imported locations or is older than
`admin upgrade`. A larger margin would lower the number of successive restores, and would not help the exports that exist.
`known_issue_pass_floor_of_export_when_name_is_created_again_after_two_recoveries` shows it.

**A stale map is harmless.** The export reads the eras from one node's map. If that lacks every recovery, the floor is still 2^45 above the base, and
the bucket's versions stay below it until the controller's eighth era. Each era that the map lacks only uses up one of the seven later recoveries.

**Cost.** Lost recreations of one name may add 2^43 versions, not 2^44.

**Test.** `keep_bucket_that_is_recreated_after_recovery_below_floor_of_earlier_export`.
