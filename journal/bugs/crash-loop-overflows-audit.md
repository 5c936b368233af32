# A crash loop overflowed the audit of a suspension

**Found by** an independent model-run test of [the crash loop's fix](crash-loop-voids-boot-marker.md), on six processes.

**Symptom.** Zone a's processes were down while one process in zone b was killed 45 times, 0.33 s after each start. Zone a returned during the loop, and zone c was then lost.
Six of twelve shards and the controller waited for `admin waive`. With 3 or 25 starts during the outage, every shard served.

**Cause.** Each start asks the arbiters to confirm the suspended link to zone a. An arbiter kept 32 askers, and gave no report after more. The audit failed, so the returned voter could not vouch.

**Fix** ([`arbiter.rs`](../../crates/liveness/src/suspension/arbiter.rs)). A confirmation request names the nonces of the asker's last 16 ancestors, and the asker replaces them in the arbiter's list.

**Safety.** The audit asks whether a directory descends from every asker. One that descends from an asker descends from its ancestors, so the shorter list gives the same verdict.
A start on a copy is no ancestor of the outdated directory's starts, and stays in the list. A request that is not confirmed removes nothing.

| Option | Why not |
|---|---|
| A longer list | It only raises the number |
| Replace every asker with a lower number | A copy repeats the numbers, so it would be removed |

**Cost.** The request, which exists only from cluster version 8 on, grows by up to 16 nonces.

**What remains.** The limits apply below cluster version 8. From then on, the list grows by one whenever 16 consecutive starts end before they reach the arbiter.

**Reruns.** The case above then served within 0.8 s. In two more runs, a copy of the directory relied on the suspension and committed, and the outdated directory returned with its marker,
after loops of 3 and 40 starts in either order. No read was stale, and no write was lost.

**Tests.** `serve_when_voter_returns_during_crash_loop`, `replace_only_ancestors_of_a_confirmed_asker` and `known_issue_wait_when_voter_returns_during_crash_loop_at_cluster_version_7`.
