# A recovered object shard acknowledged puts into a deleted bucket

**Found by** an independent model-run test of the operator's tools.

## How it showed

A bucket was deleted and created again while one voter of an object shard was down. The shard was then recovered from that voter.
A node that had cached the first bucket acknowledged 20 puts, and no listing showed them.

## Cause

Only the shard's tombstone row invalidates a cached bucket ID, and the survivor did not have it.

## Fix

A shard whose era is above that of its latest [reconciliation](recover-splits-bucket.md) answers every request with `retry_later`,
and reports its descriptor to the controller. The controller commits the descriptor, and then sends the catalog's bucket IDs and
the state of each deletion attempt. The request names the shard's era, so a copy from before the recovery opens nothing.

One `SetBucketState` for each deleted bucket would not do: the catalog has forgotten the purged ones, and clients have not.

## Other places

| Place | Result |
|---|---|
| The survivor has a fence, but not the reopening | The bucket was unwritable in that shard. The request carries the reopening |
| The survivor lacks the fence of a deletion in progress | The shard took writes that the deletion then hid. The request carries the fence |
| A child that is recovered from its parent's rows | It has no row of its own era, so it reconciles too |
| Records that reappear in the deleted bucket | They are unreachable, and their locations are not listed as garbage. The garbage of a lost delete is lost with it, as documented |

## Cost

A recovered shard needs the controller once, and serves up to two seconds later. If no replica of the controller survives, it does
not serve.

## Tests

`crates/objects/tests/reconciliation.rs`, the scenario `quorum_recovery::serve_nothing_until_controller_has_recorded_recovery`, and
[the simulator's recoveries](../simulated-recovery.md).
