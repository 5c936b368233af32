# `admin recover` revived a removed lifecycle rule

**Found by** an independent model-run test of the documented assumptions.

**Symptom.** A rule was removed while the later survivor was stopped. After the recovery, it expired all 100 records that were put afterwards.

**Cause.** The recovered controller and shards kept the survivor's rules active, although they cannot know of a lost removal.

**Fix.** A recovery of the controller pauses every rule: in the catalog, and in each shard before it serves. The command prints the buckets.

**Rejected.** Pausing by an ordinary update. Its new generation would replace a later update that only a shard has, such as one that turned the feed on. The pause therefore keeps the generation, and a merge within a generation keeps it.

**Versioning.** An update that turned versioning on survives if any answering node has copied it, or any shard has committed it. If none has, every reachable disk equals that of a history without the update, in which puts must replace versions. The command tells the operator to repeat it.

**Cost.** Expiry is late until the operator resumes the rules.

**Tests.** `pause_published_and_pending_rules_at_a_recovery` and `pause_rules_that_only_the_shard_has_when_the_controller_is_recovered`.
