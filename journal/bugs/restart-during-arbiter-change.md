# A restart during a change of arbiters waits for the lost zone

**Found by** an independent model-run test of consensus.

**Symptom.** With a zone down for minutes, 6 of 25 restarts that closely followed another node's return left the restarted node waiting for that zone. After a power loss, all 24 shards were unwritable.

**Cause.** To change arbiters, a link revoked its suspension, and then probed for 250 ms before it made the next. The disk had no valid proof meanwhile. If the only arbiter had failed, the revocation
never ended, so there was never another proof.

## Fix

The link starts a *successor*: a second suspension with its own key and arbiters. It revokes the first once

- a majority holds the successor, and
- every worker has delegated its states under it, and has synced a record that covers every replica that the first covers.

The second condition matters after a restart, when replicas are covered by the first suspension but not current yet. A departure's acknowledgement uses the same condition, in place of a wait of 100 ms.

An arbiter held one key per pair of nodes, so a successor would have evicted its predecessor. It now holds one per parity of the ID, and a successor takes the other parity.

## Safety

The invariant is unchanged: *if a majority of a suspension's arbiters holds it, the link has not resumed since the suspension was logged.*

1. Workers send nothing to a peer while the view has any suspension for it. Each leaves the view and the log only after its own revocation quorum, and contact starts the revocation of all of them.
2. A successor is in the synced log before any arbiter is asked to hold it, like every suspension. A restart restores both.
3. Coverage is not inherited. A replica is logged under the successor only while it is current, and each key is confirmed by its own arbiters.
4. An arbiter that keeps two keys can keep a revoked one for longer. It is then outside the revocation quorum, which intersects every majority. Both slots share one token, so a delayed request still cannot undo a revocation.
5. A rollback to a disk from before the successor forgets it while it is held. That was so before: the next suspension was forgotten in the same way. The disk has no coverage under it, and the
   third voter discards a node's delegated states when that node's survey asks.

A build of 0.2.0 restores one suspension per peer, and would break step 1. Suspensions therefore overlap only from cluster version 6, which such a build refuses. No message or record changes its format.

## Other places

- Delegated states are sent under the newest suspension that is held, so they do not lapse either.
- A peer that fails again while a revocation waits for a dead arbiter now gets a new suspension.
- From an arbiter's failure until its replacement, 3 to 4 s later, a suspension with two arbiters cannot be confirmed. A node that restarts then waits for that arbiter or for the lost zone. That
  is necessary: the arbiter alone is a revocation quorum, so the node cannot tell this from "the link resumed, and my disk is old".

## Cost

Until `admin upgrade`, the window remains. A link that resumes during a change needs both revocations.

## Tests

`serve_after_restart_at_any_time_during_arbiter_change` and `replace_only_arbiter_after_it_has_failed` fail without the fix.
`rule_14_trusts_no_suspension_of_arbiter_change_after_link_has_resumed` restores a disk from every 100 ms of a change, after a write that it lacks.
On real processes, the nodes became ready after each of 20 power losses (one run).
