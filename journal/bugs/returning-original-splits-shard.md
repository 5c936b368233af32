# A resumed original and its copy elected two leaders

**Found by** an independent model-run test. A host was paused, its node restarted on a copy of the disk, and one peer kept the old address. Up to 756 acknowledged puts were lost, and [both healthy nodes crashed](diverged-shard-crashes-node.md).

**Cause.** The copy passed its rollback check with the third voter's delegated state, so that voter had no witness of it. It then resumed its link to the original, which needs no check.
The same happened with a suspension that both processes held, and with a voter that rebooted before it had synced its witness.

**Fix.** [The rollback check fences the earlier process](../duplicate-processes.md). A lease also counts no support over a suspended link: it decided no answer, but made the original's side look as if it served.

**Tests.** `duplicates.rs` in the scenarios, and the simulator's fault `duplicate_process`.

**Cost.** Cluster version 8, for a log record and three messages. An arbiter syncs once before it confirms a suspension to a new incarnation. An outdated directory that used to wait for a voter is now often abandoned at once.
