# The last live node of a zone received all of the zone's voters

**Found by** a model's reading of the planner, and confirmed in the planner's model. It was not run on real processes.

**Symptom.** With 11 of a zone's 12 nodes down, repair moved all 577 voters to the last one, or as many as its spare space held. It then
has to apply twelve times its usual writes. Voters cannot be dropped, so once writes have used its reserve, all of those shards refuse puts.

**Cause.** The planner took a zone for lost only if no node of it could hold a replica.

**Fix.** While most of a zone is down, a node takes voters only up to three times its usual share, and only while its data could still
double ([`replicas.rs`](../../crates/placement/src/planner/replicas.rs)). The other shards get extra copies, as after the loss of the
whole zone. The factor lets one node of three rebuild its zone, as before. Shards with one live voter, and decommissions, are exempt.

**Cost.** Those other shards have two copies until the zone repair delay has passed, instead of the node repair delay.

**Test.** `limit_voters_that_last_node_of_zone_receives`.
