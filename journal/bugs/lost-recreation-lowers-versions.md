# Versions went backward when a recovery lost a bucket's recreation

From cluster version 7 on, [recovery epochs](../recovery-epochs.md) replace this design and its tests.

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

A later review found that any floor still took the skip. A floor that the deleted bucket's base has met now counts as none, unless that
bucket is purged already or was deleted before the recovery.

**What remains, and why no skip fixes it.** A survivor that has missed the deletion has the same state whatever followed it, and the nodes that knew
more may be wiped. Its skip must therefore be one value for all of these executions:

| Lost | The skip must be |
|---|---|
| Nothing | Below 2^45, or it passes the floor of an earlier export |
| A recreation with a higher floor | Above that floor, which can be almost 2^53 |
| A recreation above 2^44, and then an import into it or a recovery of its shard | Above 2^45 |

The first wins, because every recovery has that case. In the others, the reopened bucket assigns lower versions than its lost successor, and can
later reach them. Shards that survive could report what they assigned, but they know no names, and in a small cluster they are lost with the controller.

**Attempt.** The controller's leader withheld every answer with a recreation of a higher floor until all its voters had that entry. On three real processes with one down, a put had got
version 2^50 + 1, and one after the recovery about 2^44. With the change, no put reached the lost bucket. But the creation returned `outcome_unknown` after 20 s, and `list_buckets` failed too.
So the loss of one zone would stop such a restore and the catalog's listings, to protect against the loss of the other two. It is not kept, and did not cover imports.

**Cost.** A successor's imports of locations need `restore_deleted` from the lower version on.

**Tests.** `assign_versions_above_lost_successor_of_bucket_with_imported_locations`, `keep_recreated_bucket_within_skip_of_next_recovery`,
and, expected to fail, `known_issue_lower_versions_when_recovery_loses_recreation_with_higher_floor` and
`known_issue_lower_versions_when_recovery_loses_recreation_that_imported`.
