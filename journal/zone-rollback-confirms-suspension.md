# A restored arbiter confirms a revoked suspension

**Open. Found by** an independent model-run test of the core, by reading, and then on six real processes.

**Symptom.** Zone a is cut off for 6 s. Zone c fails, the disks of zone b are copied, and the partition ends. Zones a and b acknowledge 24 puts, and stop.
Zone b is restored from the copies, and starts with c. They serve at once, without any of the puts. The nodes of zone a panic on their return, because their committed
entries conflict. With only one of b's two disks restored, nothing is lost.

**Cause.** The proof of a [suspension](old-disks.md) tolerates one restored *disk*, but the guarantees allow one restored *replica per shard*, and the nodes of a zone share no shard.
Voter B suspends its link to A with the arbiters B′, in its own zone, and C. B′ alone revokes. The restore gives B the suspension again, and makes B′ confirm it.

**No fix keeps both documented failovers.** Zones b and c have the same disks in these executions, in which zone a is unreachable from the start:

1. All survivors lose power, and return. They must serve.
2. Zone c loses power. The partition ends, and a and b must serve. They commit w. Zone a fails, b is restored to the moment of c's failure, and b and c start. Serving now loses w.

So either the first execution waits, or a and b wait in the second. With each zone taken as one node, that is the [choice of three nodes](old-disks.md#what-cannot-be-had).

**Attempts.** Each keeps the test's write from being lost. Each turns a fault without any restored disk into an outage, so neither is kept.

| Rule | What then waits | Existing scenarios that fail |
|---|---|---|
| A revocation needs the third zone's arbiter | A zone's loss while a node reboots. Any link whose arbiter has failed, until a waiver | Six, such as `serve_when_zone_is_lost_while_node_reboots_only_with_outside_arbiters` |
| A restarted arbiter confirms nothing to its own zone until the suspending node has renewed the suspension | During a zone's outage, a power loss of a surviving zone, or a restart of a voter with its standbys | `serve_after_needed_standbys_restart` |

The second needs no change of a format, and is the one to take if restored zones matter more than power losses during an outage.

**What an operator can do.** Erase the data directories instead of restoring several of them: an empty node rebuilds safely. Or start restored nodes only while all others run.

**Test.** `known_issue_lose_write_when_voter_is_restored_with_its_arbiter`.
