# `admin add-node` accepted a host that was being decommissioned

An independent model-run test of the operator's tools found it by reading, and showed it on three and on six nodes.

- **Symptom.** After `admin decommission --no-wait 1`, adding the same host exited with 0 and printed the steps to start it. The node was then emptied and removed.
- **Cause.** A registered address keeps its ID so that the command can be repeated, and the command ignored that node's mode.
- **Fix.** It exits with 2, and names `admin resume`.
- **Test.** `refuse_to_add_host_that_is_being_decommissioned`.
