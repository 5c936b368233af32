# `admin drain` reported success although a quorum needed the node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one node down, `admin drain` of a node in another zone printed "Done. The nodes can be stopped." and exited with 0.
After the node was stopped, no key was readable.

**Cause.** The command finished when the node led nothing. The controller reported the blocker, but the command only printed it.

**Fix.** A drain is complete only without a blocker, and not while a new controller leader collects reports
([`membership.rs`](../../crates/cli/src/membership.rs)).

## Other places

| Place | Finding |
|---|---|
| Drained nodes in two zones | The same blocker, so it is fixed too |
| A voter that is live, but wiped or far behind | It counted as sufficient. A shard now blocks unless its leader has reported all voters as caught up ([`blockers.rs`](../../crates/placement/src/planner/blockers.rs)) |
| A node that failed just before the command | The controller counts it as live for 4 s, so checking the blockers once is not enough. The drain must now be complete in six statuses, a second apart |
| A shard with a voter that the registry lacks, after a recovery of the controller | The planner omits such shards, so they had no blocker. They have one now |
| A drained node that holds a standby | Drained voters, and those that report but that the leader counts as down, were among the two that make a standby unnecessary. Fixed |
| `admin decommission` | Harmless. It finishes when the node has left the registry, which takes 5 s without a voter, learner or standby on it, and a report from every shard |

On nine real processes, with a node of another zone killed or wiped just before, a node was stopped as soon as its drain or its
decommission succeeded. All 500 keys that were read were readable in each of the four cases, in one run each.

Later fixes cover [damaged voters](drain-ignores-damaged-voter.md) and [idle clusters](drain-uses-delayed-reports.md).

**Cost.** A drain takes 5 s longer. A leader reports only whether all voters are caught up, so a drain also waits while the drained node
itself is live and behind. No format changed.

**Tests.** `finish_drain_only_once_no_quorum_needs_the_node` and `block_drain_while_live_voter_is_behind_unmeasured_or_unregistered`.
