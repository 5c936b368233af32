# The grace period and the outcome retention as cluster settings

**Problem.** Each leader applied its own `garbage_grace_period_s` and `outcome_retention_s`. [One added node](bugs/added-node-shortens-grace-period.md) with the default listed garbage after an hour in a cluster that expected a week.

Both now travel in the policy of the [garbage holds](garbage-holds.md), so each shard stores them. The open question was what the node settings mean afterwards.

| Option | Result |
|---|---|
| Ignore them | The upgrade would shorten a week to an hour |
| Adopt the longest once, at the upgrade | A later edit of every `node.toml` would silently do nothing |
| Always follow the longest | Replacing the nodes one by one with default configurations would shorten it at the last decommission |
| **Follow the longest, but fall only when every node has a value other than the default** | Chosen. `admin configure` overrides it for good |

A shard without a policy uses the longer of its leader's value and the default. A cluster with default settings therefore sends no policy at all until its first hold.

**A trap.** A new leader advanced the horizon of request IDs at its first tick, before it had read any row. With its own shorter retention, that would have expired outcomes for good. The horizon now stands still until the policy is loaded.

**Tests.** `shorten_the_grace_period_only_for_the_operator_or_all_nodes`, `use_the_periods_of_the_cluster_under_a_leader_with_shorter_ones`.
