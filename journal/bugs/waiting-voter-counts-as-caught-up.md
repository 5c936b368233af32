# A voter behind a suspended link counted as caught up

An independent model-run test of the operator's tools found it by reading, and showed it on three nodes.

- **Symptom.** A returned voter waited for [a removed arbiter](decommission-removes-needed-arbiter.md), and took part in none of its four groups.
  `admin plan` counted only one of them as under-replicated, in every run. The upgrade procedure, `admin drain`, an alert and the removal of
  third copies rely on that count. In these runs the one group kept the drain waiting; why it differed is not diagnosed.
- **Cause.** A leader took a follower for caught up if its heartbeats arrived and it lacked few bytes. A suspended link carries heartbeats, but no entries.
- **Fix.** A voter does not count while the leader's link to it is suspended. That changes only what the leader reports.
- **Elsewhere.** A leader whose own link had resumed still counted a voter that waited for the third, until it had missed 128 KiB to 2 MiB of
  entries. A voter now counts only once it has answered since its node's latest start, which takes a complete rollback check.
- **Tests.** `count_live_voter_behind_suspended_link_as_not_caught_up` and `count_voter_in_its_rollback_check_as_not_caught_up`.
- **An independent model-run test** looked for voters that an idle shard never counts again. On six processes, `admin plan` counted no under-replicated shard 3 s after a crash,
  a reboot, pauses and cut links, also beside nodes of 0.4.0, and a drain ended.
