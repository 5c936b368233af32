# `admin recover` erased shards that had a quorum on nodes which it did not know

**Found by** a model-run check of [a related bug](recover-with-old-registry.md), on seven processes, in two of three runs.

- **Symptom.** Nodes were added while one voter of the controller was down. The controller then lost its quorum. That voter was started, and the command ran within a second.
  It also recovered the shards that the added nodes were serving, from the old replicas, and their acknowledged writes were lost. After a wait of 15 s, nothing was lost.
- **Cause.** The command asks the nodes of its endpoint's registry. The survivor learns of added nodes only when they contact it, and does not report unknown nodes as live.
- **Fix.** If the controller has no leader, the command first waits 12 s, in which each running node offers its registry to at least eight others. It also asks every node of the latest map that
  any node has, instead of only those of the endpoint's.
- **Cost.** A recovery without the controller takes 12 s longer. `--dry-run` does not wait.
- **Limit.** A node that is down or cut off for all of that time counts as lost, as a registered one does, and the command cannot name it. In a large cluster whose up-to-date nodes were all added meanwhile,
  12 s may not suffice. The manual therefore says to check the status first.
- **Tests.** `keep_writes_on_added_nodes_that_survivor_does_not_know_at_start_of_recovery` and `repeat_survey_until_it_has_asked_the_nodes_of_the_latest_map`.
  `known_issue_override_quorum_on_nodes_that_no_survivor_knows` shows the limit, and is expected to fail.
