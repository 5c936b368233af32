# A replica reported that it waited for node 0

**Found by** the simulator, in seed 28769 at `6f7bba4`. Its checker panicked on the ID, because no node has it.

- **Trigger.** During a recovery, two nodes were waived. A third then applied a split, which created a replica of the child.
- **Symptom.** That replica's `awaited_nodes`, which `status` prints and `admin recover` waives, had node 0. It was not seen on real processes.
- **Cause.** If no voter has reported a log, a survey's bound has the default node ID as its source. A replica below the bound's term named that source.
- **Fix.** `list_waivable_nodes` skips a bound without a source. No vote or survey changes, and there is no cost.
- **Test.** `name_no_node_for_bound_without_source` runs that seed, which fails without the fix. A change of schedules can make it pass by accident.
