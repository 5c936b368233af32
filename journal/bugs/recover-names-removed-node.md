# `admin recover` sometimes failed with "no node is known"

**Found by** an independent model-run test of the operator's tools, in 1 of 224 dry runs.

- **Symptom.** A survivor had missed a decommission. The command exited with 2 and changed nothing, and a repetition worked.
- **Cause.** By reading: the command took its list of nodes from that survivor's registry. Its client then received a later map, and refused the call to the removed node.
- **Fix.** If a call fails and the list has changed, the command starts its survey again, at most twice.
- **Rejected.** Counting such a node as lost. A later map also lacks a running node whose registration a recovery has lost.
- **Test.** `repeat_survey_until_it_has_asked_the_nodes_of_the_latest_map`.
