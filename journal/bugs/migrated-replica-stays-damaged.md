# A replica that migrates as its repair ends stays damaged

**Found by** the simulator, in seed 5627 of commit `ff5a032`.

**Symptom.** After a row repair, two nodes passed one shard's leadership back and forth for 900 terms. The run failed because a deleted bucket was never removed from the catalog.

**Cause.** A replica forgets its repair in the worker's first pass without damaged spans. The worker skipped that pass unless its own previous one had found a span. A replica that
migrated between its last repaired span and that pass never got it. It [ranked itself as damaged](damaged-replica-takes-leadership.md) whenever it led, while its node reported no repair, so
leadership returned at once.

**Fix.** A worker also runs the pass after it has received a replica.

**Other places.** The same pass clears the replica's refusals, and an unanswered fetch, which retains the log. A replica that stays on its worker always gets the pass, because its spans were counted there.

**Cost.** One pass over the worker's replicas per migration.

**Test.** `keep_leadership_after_replica_migrates_as_its_repair_ends`.
