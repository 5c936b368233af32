# A decommission removed an arbiter that a link still needed

**Found by** the rerun of [an earlier case](returning-node-never-reports.md) on real processes, and by the simulator with seeds 2219, 3055 and 8379.

**Symptom.** While a node is down, two others are decommissioned and stopped when the command ends. The returning node never becomes ready, and `status` names the two.
In the seeds, a zone failed just after a decommission, and shards got no standbys.

**Cause.** A removed arbiter [does not count as having revoked](decommissioned-arbiter-confirms.md). A link replaced it only after its removal, when it could no longer be asked to revoke.

**Fix.** The order is reversed, from cluster version 6.

1. A node with suspended links reports their arbiters to the controller every second. The answer lists the *leaving* nodes: those that are being decommissioned and have no replica.
   Other nodes ask once after each change of the map, and every second while a decommission is pending, so that a new suspension avoids them too.
2. A link with a leaving arbiter establishes a successor without it, and then revokes the old suspension. It chooses a leaving node only if the others do not suffice.
3. The controller removes a live node only once no report of the last 10 s names it. `admin decommission` and `admin plan` name the nodes that still need it.

## Safety

No rule about confirmation, revocation or resumption has changed. The list of leaving nodes only selects among the arbiters that a link could choose before, and starts the replacement that a silent
arbiter starts. The reports only delay a removal. A stale, lost or false message therefore causes at worst the earlier wait, or a later removal.

## What remains

The command does not wait for a node that is down, since that may be for ever. A link can then still wait for `admin waive`, and `status` names the removed arbiter.

| Down during the removal | The link waits if | Why |
|---|---|---|
| The arbiter | It was the only one, or another arbiter is lost too | It may only be cut off, and [confirm the suspension](decommissioned-arbiter-confirms.md) to a restored disk |
| The node that has suspended the link, for over 10 s, or it reaches no controller | The same | It cannot tell whether the arbiter was told to forget the suspension. A replicated record of arbiters that have forgotten everything would end this wait; it is not built |

**Cost.** One more request per second to the controller from each node with a suspended link. A decommission waits while the peer is down and no other arbiter is reachable.

**Tests.** `remove_live_arbiter_only_once_no_running_node_needs_it`, `resume_link_whose_only_arbiter_was_decommissioned_without_waiver` (an expected failure before),
`drop_decommissioned_arbiter_that_has_no_replacement_in_its_zone` and `keep_leaving_arbiter_until_its_replacement_is_reachable`.
`known_issue_block_link_whose_only_arbiter_was_removed_while_it_was_down` shows what remains, and is expected to fail.
