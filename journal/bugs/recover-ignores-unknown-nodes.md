# `admin recover` erased shards that had a quorum on nodes which it did not know

This describes release 0.3.0. [Fences on two whole zones](../recovery-fences.md) have since replaced its waits and clocks.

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

## Why the limit stays

Node 1 is down from time T. In both executions, nodes 2 and 3 later restart with empty disks, node 1 returns, and the operator runs the command.

| The command must recover | It overrides a quorum |
|---|---|
| No node is added after T | After T, nodes 4 and 5 replace nodes 2 and 3, acknowledge writes, and then stop or are cut off |

Nodes 1 to 3 have the same disks and configurations, and receive the same messages, for any finite wait. Only the operator knows which execution it is.
To tell them apart, every node would have to record an addition before it takes effect, so no node could be replaced while another is down.
That would not keep the writes either: the command also overrides a known node that does not answer.

## When those nodes return

In two runs on five processes, nodes 4 and 5 were killed before the recovery and started after it, with their disks. They behaved like any lost node: they returned no old version in 30 s of reads.
In the run whose log was read, node 4 erased all its replicas 0.8 s after its start. **Their rows are then gone**, so copy their disks first. Both were healthy and forwarded requests, but `status` omitted them,
because the recovery had lost their registrations.
