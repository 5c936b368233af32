# A recovery from an outdated survivor removed newer abandoned data

**Found by** a model's reading, during the fix of [the empty restart](empty-restart-removes-abandoned-data.md). A scenario showed it.

**Symptom.** Two voters abandoned their disks, and `admin recover` continued from the third, which lacked a put. Both rebuilds ended, and removed the only copies of that put.

**Cause.** The end of a rebuild counted as proof that the peers had everything.

**Fix** ([`rebuild.rs`](../../crates/node/src/worker/rebuild.rs)). The first start with abandoned data stores its map. If any shard has a later era before that data would be removed, a marker
retains it for the operator. A node now stores a map with a recovery at once, so that an old recovery does not look new.

**Rejected.** Refusing the recovery: the command cannot ask nodes that are down. Comparing only the node's own shards: the stored map may lack a move.

**Cost.** Retained data takes its space until the operator removes it, and a rebuild that needs the space waits. A node that has lost its identity file starts from the initial map, so it also retains
its data for a recovery that was long ago. Two new files are in the data directory; 0.2.0 ignores them.

**Test.** `retain_abandoned_data_that_is_newer_than_the_survivor`.
