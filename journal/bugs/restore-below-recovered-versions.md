# A restored bucket assigned versions below those of its recovered source

From cluster version 7 on, [recovery epochs](../recovery-epochs.md) replace this design and its tests.

**Found by** an independent model-run review of the recovery's fixes.

A cluster was exported, and then lost two zones and was recovered. A put there got version 35253091565572. After an import of the export
into a new cluster, a put of that key got 35184372088833. With 0.2.0, the second was higher.

**Cause.** An export's floor is 2^45 above the source's. [Each recovery](recover-repeats-versions.md) of a shard or of the controller
added 2^44, so one run of the command used that up.

**Fix.** The 2^44 covers lost imports, and a recovery no longer raises the limit of imports, so it is added once. It replaces the stripe's
own offset from imports. Each recovery of the controller adds 2^41 for lost recreations, and each of a shard 2^36 as before. A higher floor
would not help the exports that exist.

**Other places.** The floor that a deleted bucket with imported locations leaves to its successor assumes the same bound.

**What remains.** Any constant is used up, here by the eighth recovery of the controller after the export. A bucket that the source
creates again after such a recovery can pass the floor [sooner](recreation-passes-export-floor.md).

**Cost.** After a recovery, a bucket imports no revision above its own versions.

**Test.** `keep_recovered_versions_below_floor_of_earlier_export`.
