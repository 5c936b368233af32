# Versions went backward when a recovery lost a bucket's recreation

**Found by** an independent model-run review of the fixes to versions.

A bucket was deleted and created again while one node was down, and a put got a version above 2^45. The other two nodes were then lost.
After `admin recover`, the first bucket was current again, and a put of the same key got about 2^44. That took one of three histories:
the bucket existed before `admin upgrade`, it had imported a location, or the controller had been recovered before. 0.2.0 passed the
second, and went back by one version in the third.

**Cause.** The recovery [skips 2^44 + 2^41 versions](restore-below-recovered-versions.md), which assumes that a recreation adds only the
shard's counter. Two other fixes made it add 2^45: the [mark for imported locations](recreated-bucket-imports-collected-bytes.md), and the
[skip of each new bucket](recover-repeats-versions.md) in a later era.

**Fix.** The mark is 2^44 + 2^40. A recreation without a `version_floor` takes no skip of its own, because the deleted bucket's versions
include that of every recovery. A larger skip in the recovery was rejected: it would pass the floor of earlier exports again.

**What remains.** A lost recreation with a `version_floor` can still have had higher versions. After an earlier recovery, any floor causes
that. Such a creation keeps its skip, because it may repeat a lost one that the catalog cannot know.

**Cost.** A successor's imports of locations need `restore_deleted` from the lower version on.

**Tests.** `assign_versions_above_lost_successor_of_bucket_with_imported_locations`, `keep_recreated_bucket_within_skip_of_next_recovery`,
and `known_issue_lower_versions_when_second_recovery_loses_recreation_with_floor`, expected to fail.
