# One damaged block kept a recovered shard unavailable

**Found by** an independent model-run test. `admin recover` exited with 0 and `copying`. The shard never served, no bucket could be created, and a second command said `has_quorum`.

**Cause.** A recovered shard commits only once a second zone has its snapshot. The snapshot stopped at the block, which no peer could repair.

**Fix.** Such a survivor scans all its rows and reports the damaged spans. The command then recovers the shard again without them, and prints their ranges. Among equal logs it prefers a survivor without known damage.

Erasing the rows in place was rejected: a voter may have staged them from the cache, and would diverge. A scan before every recovery would double the time of each. The scan after a failure also keeps a passing read error from erasing anything.

**Tests.** `serve_intact_keys_after_second_recovery_of_damaged_survivor`, `prefer_intact_survivor_and_recover_only_copy_that_damage_blocks`.

**Cost.** A second recovery epoch. A damaged survivor of the controller is now reported, and still has no remedy within the cluster.
