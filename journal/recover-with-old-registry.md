# Open: `admin recover` fails if its only survivor has an old registry

**Found by** an independent model-run test of the operator's tools, in two of two runs on real processes.

- **Trigger.** One node is down while every node of both other zones is replaced. The new nodes then lose their disks, and restart empty.
- **Symptom.** `admin recover` fails with "only zone a has a reachable node", and `admin add-node` exits with 5. The survivor's data stays.
- **Probable cause.** The survivor's registry lists only the decommissioned nodes of those zones.
- **Workaround.** Start a decommissioned node ID with an empty disk.
- No fix was attempted, and there is no test yet.
