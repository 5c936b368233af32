# Recoveries in the simulator

The simulator had never run `admin recover`, because its checker rejects any lost write. Independent model-run tests then found
several ways in which a recovery lost writes that were acknowledged after it.

## The checker

The checker is unchanged. `crates/simulator/src/quorum_loss/history.rs` gives it three histories.

| History | Catches |
|---|---|
| Everything up to the loss | Any wrong answer before it |
| The same, with every change since the surviving zone began to lag as `outcome_unknown`, and then one read of each key | The loss of a write that the survivor had; a value that nobody wrote |
| Synthetic puts of what those reads returned, and then everything after the recovery | Any wrong answer or lost write after it |

A fourth check compares the versions before and after. Forgiving the lag in one history to the end would be weaker: an unknown write
may take effect at any later time, so it would excuse a former voter's answer.

The operator uses the command's own planner, which moved to the client crate for that. One client is idle during the lag, so that its
cache has the buckets from before.

Before [shards were reconciled with the catalog](bugs/recover-splits-bucket.md), 11 of the 32 recoveries in seeds 0 to 199 failed.

## A recovered replica followed a former voter's configuration

**Found by** the simulator.

A recovered controller never got a leader, and named no cause. A third node still held the state that a lost voter had delegated, and
passed it to the recovered replica's [survey](../docs/design/rollback.md#the-rollback-check). The survey took the configuration with the highest commit
index for the latest. That was the lost voter's, so it kept asking former voters, of which one had left and never answered.

Configurations are now ordered by era first. The test is `prefer_recovered_configuration_to_longer_log_of_former_voter`.

## Not simulated

Other faults during the recovery, and a second loss of a quorum in one run.
