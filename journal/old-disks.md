# An old disk must not vote

## Problem

Release 0.1.0 let a restarted node vote once any one peer had found no fault with its disk. Stop C, copy B's directory,
write, kill A and B, restore B, start B and C: they elected a leader without the write, and issued its version again.
One flipped bit in B's last log batch did the same. The docs called this a limit, and the simulator was built to avoid
it: it rolled a disk back only while a witness was guaranteed to be reachable.

## What cannot be had

B and C see the same in "A died while B rebooted" and in "A and B committed without C, A died, and B was rolled back".
A record that lets C vouch for a restarted B during an outage must make A and B unable to form a quorum without C's
consent. So on three nodes there is a choice: either a survivor may restart during an outage, or A may replace C at the
instant at which A returns. We chose the first. A time limit on the promise does not give both, because it would have to
be under 10 s for the failover and over a reboot's minutes for the restart.

## Options

| Option | Result |
|---|---|
| Wait for every peer's witness at a start | Not safe. Witnesses are persisted up to 1 s late, and a follower's witness of a leader precedes the leader's own sync. Syncing them adds a sync to each write |
| Commit the set of counting voters in each shard's log | Reasoned through, not built. It needs a veto in raft-rs's commit and vote counting, one entry per shard at each change (9,600 at a zone's loss on 600 nodes), and outside witnesses per shard |
| The controller as the outside witness | Its own voters need the same protection, so it would be a second mechanism |
| Checksums per sector, to tell a torn last batch from a damaged one | Not needed: a dropped last batch is a rollback by one batch. The log format stays 1 |
| A survey at each start, and suspensions per pair of nodes | Chosen. Nothing is added to a commit or a failover, and a suspension is one record per peer |

The survey is the recovery protocol of Viewstamped Replication, applied to a node that may or may not have lost state.

## Wrong guesses

- **Arbiters that store only revocations** would need no traffic at a zone's loss. But a rebuilt arbiter then confirms
  every old suspension. They hold suspensions instead, and a token stops a delayed request from undoing a revocation.
- **A suspension alone excuses the peer.** A rolled-back node could suspend the link, restart again and pass. Each
  replica must be logged as current during the suspension.
- **Only recovered replicas need a survey.** A rollback can erase a whole replica, which a split or a snapshot then
  creates again under the same ID.
- **The bound can come from any member.** In seed 4 an extra copy had an entry that no voter had, and no log ever reached
  the bound. In seed 138 the bound's source then lost its disk. Only voters count, and the answer of a source that has
  restarted is discarded.
- **Only silence should suspend a link.** The original reproduction then could not even be set up: it stops C gracefully
  and restarts B at once, and that waited for C. A stopping node now announces its departure.
- **One token per arbiter is enough.** In seed 2064, revocations of other links changed it before every retry, and the
  arbiter never held the suspension. Each link now has its own.

## Found by review and by the promise check

A model that had not written the code read it against raft-rs, after 20,000 seeds had shown none of these:

- A parent's leader campaigned for a split's child without being current there, so a forgotten child could lose writes.
  `rule_14_elects_no_forgotten_child_when_its_parent_leads` fails without the fix.
- A leader can replace the uncommitted entry that set a bound. A bound that stays unreached is now surveyed again after 5 s.

On nine nodes, zone a failed, then zone b, and then a returned: every shard waited for b, where 0.1.0 served. The arbiters of
b's suspensions were in b and c, so c alone can revoke its own and cannot confirm b's. Serving there needs the returning zone
in both quorums, by durable revocations at nodes that never held the suspension. That is not built, because it [loses writes](necessary-waits.md#what-these-arguments-do-not-show) when that zone's disks are restored together.

## Cost

Sixteen scenario tests failed under the new rule. Fifteen restart a node or end a partition just as another node fails,
which now waits. They keep their assertions and run with an operator's waiver, and `rollbacks.rs` asserts the waits. The
sixteenth counted pre-votes sent to a dead node, and now counts those to the live one.

With the old rule as a deliberate bug, 12 of 600 seeds fail, five of them with a wrong answer to a client.

The simulator then no longer found the deliberate bug `vote-after-restart` (2 seeds before; none in 1,200, also with the leader isolated
up to 400 ms later). Two other waits hid it: a restarted voter needs the leader's answer to its survey, and the recovery fence
waits 400 ms for it. Only a waiver ends both, so a fault now delivers one as the followers start. That finds the bug in 30 seeds.

The promise check twice saw a wait after a graceful stop. A node with 139 replicas ran out of its 8 s at ten transfers per second,
and never announced its departure. It now transfers 100 per second.
