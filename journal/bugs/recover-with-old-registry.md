# `admin recover` failed if its only survivor had an old registry

**Found by** two independent model-run tests of the operator's tools, on real processes.

- **Trigger.** One node is down while nodes of the other zones are replaced. The new nodes then lose their disks, and restart empty. No node of those zones that the survivor knows is running.
- **Symptom.** `admin recover` failed with "only zone a has a reachable node", and `admin add-node` exited with 5.
- **Cause.** A member admits only the nodes in its registry, and only the controller or a peer with a later map added any.
- **Fix.** `admin recover --announce-node NODE_TOML` adds a node to the registry of every running node that reaches no controller. The error names the option. The cluster is then in the state
  that follows any lost registration, which [the recovery repairs](lost-registration-blocks-repair.md).
- **Rejected.** Admitting any node that asks, or that `[[nodes]]` lists, while the controller is silent. A registry does not tell an unknown ID from a decommissioned one, and generated
  configurations keep listing those, so each failover of the controller could readmit a removed node.
- **Cost.** One request, for administrators. The survivor must run this release.
- **Test.** `recover_from_survivor_that_missed_replacement_of_both_other_zones`, which also checks the data and the IDs after the replacement is repeated.
