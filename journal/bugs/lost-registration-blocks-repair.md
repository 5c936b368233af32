# Shards with a voter on a dead node were never repaired after a recovery

**Found by** an independent model-run test of the operator's tools, in two of two runs on real processes.

- **Symptom.** A recovery of the controller lost the registration of a node that was dead. Half of the shards kept two copies beside a live replacement, `admin plan` named no blocker,
  and `admin decommission` refused the ID. After the next zone's loss, 95 of 200 keys were unreadable.
- **Cause.** The planner skips a shard that has a voter on an unregistered node. The manual said to repeat lost registrations, but nothing showed that a dead node needs one.
- **Fix.** `admin recover` registers every such node from the running nodes' maps, once the controller serves. It names any that it cannot register, and so does `--dry-run`.
- **Cost.** One more status. A node whose addition and decommission were both lost is registered again if a recovered shard has a voter on it, and must be decommissioned again.
- **Limit.** A node whose address a registered one has cannot be registered until that one is decommissioned.
- **Test.** `recover_from_survivor_that_missed_replacement_of_both_other_zones` checks the registry.
