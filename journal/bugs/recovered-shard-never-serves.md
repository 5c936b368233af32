# A recovered shard did not serve, and `status` named no cause

**Found by** an independent model-run test of the operator's tools.

## How it showed

One voter was down for 5 s, the other two were then lost, and the first started again. `admin recover` reported that the shard was
copying its snapshot, but it never got a leader, and WAITS FOR was empty. `admin waive` of the lost nodes ended the wait.

## Cause

The new voters' nodes had [suspended](../../docs/design/rollback.md#suspended-links) their links to the survivor, with the lost nodes as
arbiters. A link resumes only after its arbiters have revoked the suspension. Only a replica reports that wait, and those nodes
had no replica of the shard yet.

## Fix

Before it sends an order, the command waives the lost nodes on the shard's new voters. The operator has declared them lost and
passed `--accept-data-loss`, which is what `admin waive` asks for. Other nodes keep waiting.

## Other places

A move or a rebuild to a node whose link waits for an arbiter has the same wait, without a lost quorum. The wait
remains, but [`status` now names the arbiter](../necessary-waits.md#waits-that-status-did-not-name) (`name_arbiter_for_which_the_target_of_a_move_waits`).

## Cost

A waiver applies to the whole node, so the other shards of those three nodes stop waiting for the lost nodes too. That loses
nothing unless a live disk has lost writes.

## Test

[The simulator's recoveries](../simulated-recovery.md) use the command's requests, and waive nothing else for a recovered shard.
`waive_awaited_arbiter_that_the_map_lacks` checks the waivers of one plan.
