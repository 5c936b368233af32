# A crash loop of one process voided its boot marker

**Found by** an independent model-run test, on six processes.

**Symptom.** During a zone's outage, one process was killed 20 times, 0.35 s after each start. Half of the shards and the controller then waited for `admin waive`.

**Cause.** A voter vouches for a restarted node with the list of starts that it has seen, which must reach back to a process in which the replica was current. The list kept 16 entries,
and processes that died before they were current pushed that one out. The disk's own history of 256 starts had the same effect on starts that no peer saw.

**Fix** ([`lineage.rs`](../../crates/liveness/src/suspension/lineage.rs)). A full list merges an entry into the next one if that is its descendant, and keeps the number of the earliest ancestor.
The marker also remembers the node's own starts that have left the disk's history, until its replicas are current.

## Safety

A process echoes a heartbeat only if its disk records every witness in it. So if the observer has admitted Q while it had a witness of P, on the same disk and fewer than 256 starts earlier, Q's disk records P.
A directory that records Q descends from that disk, and records P too. The merged list therefore gives every asker the verdict of the unmerged one. A start of a copy is no ancestor of the outdated directory's,
so nothing merges across it. An entry with ancestors keeps its index when its process is seen again, because they ran before the entries that follow.

| Option | Why not |
|---|---|
| A longer list | It only raises the number |
| Evict the starts that got no answer to a rollback check | A process that panics on its first entry has had its answers |
| Keep the first entry of a chain, without a new field | The restarted node's history may no longer have it |

**Cost.** The marker has a second section, and the list one more field. Release 0.4.0 ignores both, and then keeps its limit of 16.

**Elsewhere.** An arbiter's list of the starts that relied on a suspension [overflowed too](crash-loop-overflows-audit.md).

**Tests.** `serve_after_crash_loop_during_outage`, `serve_when_zone_is_lost_during_crash_loop`, `serve_after_crash_loop_of_any_process_after_second_failure`,
`serve_after_300_starts_without_a_heartbeat`, `vouch_for_first_start_after_any_number_of_descendants` and
`merge_no_start_of_a_copy_into_those_of_the_outdated_directory`.

## An independent model-run test

Real processes ran under puts and gets, with a check that no version of a key went backward or had two contents. No run had a violation.

| Run | Result |
|---|---|
| A copy of a directory looped 1 or 25 times, and committed with one voter. The outdated directory returned with its marker to the other voter, which restarted too, and looped 40 times, or 30 after 300 isolated starts | The two served nothing, and the shards recovered with the first voter |
| During an outage at cluster version 7, 40 starts that were drawn from this release and 0.4.0, on each of two nodes. Then every survivor went back to 0.4.0 | Every marker was accepted, and every shard served within 1.3 s |
| 10 starts of this release beside 0.4.0 | Every shard served |
| 40 starts of 0.4.0 beside this release | Half of the shards waited: the restarted node needs this release too |
| A zone was lost and returned within a loop of 75 starts. Another was lost after the loop | Every shard served within 0.5 s |
| A zone returned during a loop, and another was lost before its end | [Half of the shards waited](crash-loop-overflows-audit.md) |

The scenarios that replace the expected failure on real processes are as strict: they have 40 starts instead of 20, and allow 4 s instead of 10 s.
