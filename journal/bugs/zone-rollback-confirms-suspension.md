# A restored arbiter confirms a revoked suspension

**Found by** an independent model-run test of the core, by reading, and then on six real processes.

**Symptom.** Zone a is cut off for 6 s. Zone c fails, the disks of zone b are copied, and the partition ends. Zones a and b acknowledge 24 puts, and stop.
Zone b is restored from the copies, and starts with c. They serve at once, without any of the puts. The nodes of zone a panic on their return, because their committed
entries conflict. With only one of b's two disks restored, nothing is lost.

**Cause.** The proof of a [suspension](../old-disks.md) tolerates one restored *disk*, but the guarantees allow one restored *replica per shard*, and the nodes of a zone share no shard.
Voter B suspends its link to A with the arbiters B′, in its own zone, and C. B′ alone revokes. The restore gives B the suspension again, and makes B′ confirm it.

**No fix keeps both documented failovers.** Zones b and c have the same disks in these executions, in which zone a is unreachable from the start:

1. All survivors lose power, and return. They must serve.
2. Zone c loses power. The partition ends, and a and b must serve. They commit w. Zone a fails, b is restored to the moment of c's failure, and b and c start. Serving now loses w.

So either the first execution waits, or a and b wait in the second. With each zone taken as one node, that is the [choice of three nodes](../old-disks.md#what-cannot-be-had).

**Attempts.** Each keeps the test's write from being lost. Each turns a fault without any restored disk into an outage, so 0.3.0 kept neither.

| Rule | What then waits | Existing scenarios that fail |
|---|---|---|
| A revocation needs the third zone's arbiter | A zone's loss while a node reboots. Any link whose arbiter has failed, until a waiver | Six, such as `serve_when_zone_is_lost_while_node_reboots_only_with_outside_arbiters` |
| A restarted arbiter confirms nothing to its own zone until the suspending node has renewed the suspension | During a zone's outage, a power loss of a surviving zone, or a restart of a voter with its standbys | `serve_after_needed_standbys_restart` |

## Two more losses

A later model-run triage showed that neither attempt would have been enough.

- **An arbiter of another zone.** B and its arbiter in zone c are restored. They share no shard, and the second attempt trusts that arbiter.
- **No arbiter at all.** The shard has standbys b and c. A, B and b commit w, and zone b is restored. The check of b skips the absent voter A, because it has B's answer, which is as
  outdated as b itself. C and both standbys then serve without w. On six real processes, 96 of 96 shards lost a write. A wiped B has the same effect.

## Decision

A disk that may have been restored is no evidence for another. Neither rule changes a message or a file, so both hold at cluster version 6 on each upgraded node.

1. **Arbiters hold suspensions only in memory.** A majority that holds one consists of processes that have held it since the suspending node, with a confirmed or new suspension, asked them to.
2. **A member answers a check from its own zone only after its own check is complete,** and answers with its bound. By induction over the completed checks of the zone, the first
   used only the other two zones, whose disks are intact, and each later one uses those and valid bounds. That holds for standbys in any zone, and for both ends of a move.
   A node that the map lacks counts as being in the same zone, because a restored map can be old.

| Option for rule 2 | Why not |
|---|---|
| Answer only once *current*, as the prototype did | By reasoning, it can deadlock. Zone c is lost, and A has the longest log. A needs b's vote, b needs B's answer, and B needs a leader to become current. No waiver ends that |
| Mark the answer as not current, and let the asker decide | It needs a new message, so it would protect nothing at version 6 |

## The cost

These executions leave the reachable nodes with the same disks, memory and messages, so both wait. Zone a is unreachable.

| Replaced test | Harmless | Unsafe |
|---|---|---|
| `serve_after_survivors_lose_power_during_zone_outage` | Execution 1 above | Execution 2 above |
| `serve_after_needed_standbys_restart`, its last round | C has failed too. B and both standbys lose power, and return | Zone c loses power. A returns, b revokes B's suspension, and A, B and b commit w. A fails, zone b is restored, and B, b and c start |

On three nodes the unsafe execution needs C to revoke, and so a restore of both B and C, which the guarantees exclude. The wait after a power loss of both survivors is
therefore not forced there. It stays, because an arbiter cannot tell whether it shares a shard with every node that relies on it.

Both tests now require the wait, the awaited nodes in the status, and service after their waiver. Restarts of processes do not wait, because of the [boot marker](../boot-marker.md).

**Tests.** `zone_rollbacks.rs`, and the simulator's `zone_rollback` fault.
