# `admin upgrade` misreported nodes after the controller changed its leader

**Found by** an independent model-run test of the operator's tools, and the second symptom by the model that reproduced the first.

**Symptom.** For about a second after each change, the command called a live node "down". In 4 of 1,221 dry runs it instead exited with 0 and
"no live node supports a newer one", although all six did.

**Cause.** A new leader has no reports. The controller took a missing report for a down node, and the command took its target version from the reports.

**Fix.** The command waits until each node has reported its version or counts as down. If the leader changes after that, the controller makes the client retry.

**Cost.** With a node down, the command can take 4 s longer to fail, or about 50 ms more per node under a new leader.

**Test.** `postpone_upgrade_until_each_node_has_reported_or_is_down` covers the controller. The command's wait was checked on real processes, during drains of the controller's leader.
