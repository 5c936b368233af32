# Paused repair cancelled copies for a rebuild that could not start

**Found by** reading, in a model-run review of the planner.

**Symptom.** With repair paused and a shard down to one live voter, the planner cancelled other shards' copies in progress, one per sender and round. It would also drop complete third copies to free space.

**Cause.** A pause sets the number of copy slots to 0. The urgent repair took that for occupied slots, and tried to free them.

**Fix.** It plans nothing during a pause.

**Test.** `cancel_no_copy_for_a_rebuild_while_repair_is_paused`. Only its case with copies in progress failed without the fix.
