# `admin recover` counted a version floor twice

**Found by** an independent model-run test. Before `admin upgrade`, a cluster with a `version_floor` of 2^52 refused its first recovery: "the cluster has reached recovery epoch 255".

**Cause.** `--max-version-floor` was added to the nodes' highest epoch, which includes that floor if their catalog has the bucket. It is not the cause of [the abandoned disks](upgrade-after-recovery-abandons-disks.md), as first guessed.

**Fix.** The floor is added to the epoch of an empty catalog. The recovery exceeds both that and the nodes' epoch.

**Test.** `count_floor_once_whether_or_not_the_nodes_know_it`.
