# A returning shard acknowledged puts to a lost bucket

**Found by** an independent model-run review of the recovery's fixes.

A shard had no quorum while the controller was recovered and lost a bucket. Its voters returned while the controller was paused.
On nine processes, the shard then acknowledged 238 puts to a bucket that `get_bucket` had reported as absent.

**Cause.** A shard rejected lost buckets only once the controller's [reconciliation](recover-splits-bucket.md) had reached it.

**Fix.** A shard serves nothing while its leader's node knows a later era of the controller than the shard's catalog has. A returning node's
map is old, so its question about recoveries now includes the controller. It waits for those answers before it serves anyway. The same run then
acknowledged no put.

**What remains.** A shard whose leader has heard from no informed node cannot tell a recovery from an outage of the controller, during which it
must serve. Its messages and disks are the same in both executions. `admin recover` reports `reconciling` until that shard has answered.
`known_issue_serve_while_cut_off_from_recovery_of_controller` shows it. Withholding service does not help either. None of these was built:

| Option | Why not |
|---|---|
| A shard stops when it has not heard the controller for some time | It breaks the promise that objects are served without the controller. Until that time, the two executions are still the same |
| The recovery waits for every shard | The shard acknowledges the same writes during the wait, and the bucket's entry is lost all the same |
| The controller adopts the buckets that shards have | Shards know IDs, but neither names nor version bases |

**Cost.** Each shard is unavailable from when its leader learns of the controller's recovery until the controller has a quorum and has reached it.
That includes the controller's snapshot, and the `admin upgrade` of a cluster whose controller was ever recovered. No format changed.

**Test.** `serve_nothing_after_return_until_recovered_controller_has_sent_its_catalog`.

## Cluster version 5

Shards cannot reconcile there: 0.2.0 must be able to lead them, and has no row for a set of lost IDs. A tombstone for each lost bucket needs its
layout, which only its creator may know. Refusing the recovery would leave no way out, because `admin upgrade` needs the controller. Serving nothing until the upgrade would keep a cluster down
until all its lost nodes are replaced, because the upgrade needs every node, and a leader of 0.2.0 would serve anyway. The command
printed `recovered` and nothing else; it now names the two ways to complete the recovery (`ask_for_upgrade_after_recovery_at_cluster_version_5`).
