# In a large idle cluster, `admin drain` missed an earlier failure

**Found by** reading, during the model-run fix of [the drain's blockers](drain-done-without-quorum.md). A test of the controller with 600
nodes then showed it. It was not run on real processes.

**Cause.** The command watches the status for 5 s, because a failed node counts as live for 4 s. An idle cluster adds a report delay of
50 ms per node, less 1 s. With 600 nodes, a voter that failed before the command counted as live for 33 s.

**Fix.** While a drained node is live and a granted delay has not ended, the status has `is_awaiting_reports`, for which the command already
waits. A drained node's reports count as activity, so no further delay is granted until it stops.

**Other places.** A new controller leader has no reports, and counts no node as live without one.

**Cost.** In an idle cluster, a drain takes up to two report delays longer. A cluster with a running drained node reports every second.
No format changed.

**Test.** `show_earlier_failure_within_the_drain_window_of_an_idle_cluster`.
