# A recovery on nodes of 0.4.0 paused no lifecycle rule

**Found by** an independent model-run test of mixed releases.

**Symptom.** The current `admin recover` recovered the controller on nodes of 0.4.0. It exited with 0 and printed that it pauses every rule, but the rules stayed active.

**Cause.** The nodes pause the rules. The procedure requires this release on every answering node, but the command recognized only 0.3.0.

**Fix.** A node reports its wire version with its recovery state. The command refuses to recover the controller, before it changes anything, while an answering node or the proxy runs an earlier release.

**Wrong guess.** That 0.4.0 answers an unknown request with `invalid_argument`. It closes the connection, so the planner must not send one.

**Cost.** In a rolling upgrade, the remaining nodes must restart with this release before the controller is recovered.

**Test.** `recover_no_controller_while_a_node_runs_an_earlier_release`.
