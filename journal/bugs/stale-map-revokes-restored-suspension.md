# A start with an old map revoked a valid suspension

**Found by** a scenario, `restart_each_survivor_without_delaying_writes`, when an experiment changed the order of its first messages. It was not seen on real processes.

**Symptom.** A survivor of an outage restarts, and waits for the lost voter although all its arbiters run.

**Cause.** A restored suspension is given up once too many arbiters cannot confirm it, and one that the map lacks counted as such at once. The map is stored after it is used, so it can be older than the log.

**Fix.** Such an arbiter counts as lost only from 3 s after the start, by which time the controller has sent the missing nodes.

**Safety.** The link stays suspended for longer. Confirmation and revocation are unchanged.

**Cost.** If the arbiter was really removed, a new suspension starts up to 3 s later.

**Test.** `keep_restored_suspension_until_the_map_could_have_gained_its_arbiter`.
