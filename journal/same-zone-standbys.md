# Surviving a zone's loss while a node is down

## Problem

Found by an independent model-run test of 0.3.0. One of nine nodes failed, and another zone failed 32 s later. All 48 shards of that node stayed
without a leader, although each had standbys. Those were in the zones of the two live voters, so the loss took a voter and a standby. With 600 nodes, a model-run
review estimated that 4 to 5% of zone losses find a node down, and half of those during a slow rolling restart.

## Options

| Option | Result |
|---|---|
| Remove the absent voter from the quorum | Two voters in two zones survive the loss of neither |
| Rebuild at once | Copies a node's data at every reboot, and the copy takes minutes |
| One log-only member that takes the whole vote | Needs only two nodes per zone, but a new quorum rule and a new rollback check. Not built |
| Both standbys in the absent voter's zone | No new entry, message or quorum rule. Shipped |

## Safety argument

A and C have whole votes. B shares its vote with the standbys b1 and b2, all in zone b. The rule is unchanged: A and C, or one of them with two of B, b1 and b2.
Quorums intersect within and between the phases as before, because that never depended on where a member runs. These arguments did depend on it:

| Property | Why it still holds |
|---|---|
| Every commit spans two zones | Zone b holds one vote of three |
| Any two zones hold a quorum | Now also without B |
| Any two zones can reconstruct the log | An entry that C lacks is on two of B, b1 and b2. A standby releases or skips only what two voters have, and voters are in different zones |
| Zone b is wiped | Every entry and every vote is also on A or C |
| Zone b is restored | A standby's check needs A and C. It may replace A's answer by a suspension only if B is accounted for, and B's answer [counts only after B's own check](bugs/zone-rollback-confirms-suspension.md) |
| B is rebuilt on the node of b1 | That node casts the shared vote alone, like an ordinary voter. A standby never uses a suspension beside a voter on its own node, so it waits for A and C |

The restore is why this needs cluster version 7. By reading, a 0.3.0 node decodes such a membership and counts it correctly, but trusts the answer of a restored B.
`wait_if_the_voter_and_both_its_standbys_are_restored_and_their_partner_is_lost` elected a second leader in a used term before that rule.
Its first two versions passed without the rule: B must lead while both standbys' links to A are suspended, and arbiters outside zone b must confirm that.

## When and where

A voter is *absent* from its node's failure or the announcement of its stop, until it is current and bound to the leader. That includes its rollback check and the rebuild
of a wiped disk. Standbys in its zone are due after 1.9 s, which a process restart can beat, and at once for a stop. Those in the other zones are still due after 15 s of downtime.

The search has no state but the time at which each candidate became a peer. A stopping node runs the same search, and waits only while it can succeed. That needs
no new message, and a zone that stops as a whole waits for nothing. Only the leader knows of a refusal, so the wait also ends after 6 s.

A lossy voter gets no standbys in its zone. If that zone drops large packets, an idle node there looks healthy until the shard needs it.

Both standbys still leave to replace one, which leaves the shard unprotected for six entries. A replacement that no failure forces therefore
needs suitable nodes beforehand, and two reliable voters.

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| A scenario | The standbys left before the returning voter had finished its check. For one heartbeat, a new process is live while the leader still has the old one's binding | The binding's support must be recent |
| Four existing scenarios | A zone with one candidate gained a useless peer | A search needs enough candidates |
| Churn seed 947 | A move's target was promoted after its node had finished waiting for standbys | No promotion on a stopping node |
| `keep_serving_when_machines_run_out_of_packets` | At a zone's return, every shard searched that zone just before its voter was current. The new peers lowered the success ratio from over 99.9% to 99.6% | A zone counts as lost until a peer there has been healthy for 1.9 s, or 5 s if the shard has standbys |

## Cost

- If B has been down for over 15 s when its own zone fails, 0.3.0 had standbys in the surviving zones already. They now arrive within 2 s.
- A graceful stop took 1.1 to 1.2 s, including 0.2 s of redirects.
- A shard does not split while it has such standbys, so not while a drained node stays down.
- With three nodes per zone, a second absent node in that zone leaves no two candidates.

## Runs

On four cores of a busy machine, one run each.

| Run | Result |
|---|---|
| The reproducing script | 0 of 144 shards unwritable, and all writable within 0.6 s |
| Twelve idle processes, eight zone losses: directly after a graceful stop, 5 s after a crash, and each of these 0.2 to 1.4 s into the restart | All 192 shards writable within 0.4 to 0.9 s |
| `zonemeta-simulator --churn`, 1,000 seeds with three zone losses each | Seed 947 failed. After its fix, seeds 900 to 1,899 passed |

## Review

By a model that did not write the code. It found no lost write, and no quorum within one zone.

| Check | Result |
|---|---|
| 720 scenarios. Each zone is lost after each entry of B's return, its wipe, its move onto a standby's node or another, and a move of A or C | Writable within 3 s, with every value |
| 540 scenarios. During B's return, wipe or move onto a standby's node, zone b commits with one partner, which fails. Each node of zone b is then at random kept, wiped, or restored to one of three times | No value lost. Writable once the partner returned |
| 144 scenarios. After each entry of a [split during an outage](splits-during-outage.md), one surviving zone reboots, is wiped or is restored, the other voter fails, and the lost zone returns | Every value readable once that voter returned |
| Nine processes at cluster version 6, four of them 0.3.0, with `failure_domain` on the others. A node stops, its zone fails, shards split, and another node fails | No standby in the absent voter's zone, no logged error, and 144 of 144 values. Only upgraded leaders split |
| Nine processes without load, three zone losses | 0.4, 1.2 and 1.1 s. 0.3.0 took 0.4, 1.1 and 1.1 s |
| A zone stops gracefully: at once, staggered, and one node at a time | 0.7 to 1.1 s per node. 0.3.0 took 0.7 to 0.9 s |

The scenarios took minutes, and were not kept.

**Found: the search selected drained nodes.** After `admin drain` of a whole zone, its first stop took 6.7 s, against 0.7 s in 0.3.0. It waited for standbys that its neighbors refused.
Each new leader also gave up working standbys for those neighbors, which left its shard without any for a moment.

The controller's directives now list the drained nodes, and every search skips them. That stop takes 0.7 s. Heartbeats would need no controller, but cannot gain a field beside 0.3.0.
The refusal remains for a node without directives, and for candidates that a decommission has emptied.
