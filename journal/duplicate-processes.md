# Two processes of one node

## Problem

The [rollback check](../docs/design/rollback.md) bounded what a node did *before* a start, and assumed that the earlier process had ended. A paused host breaks that: the original P and the copy Q then vote as the same replica of node B,
P with voter C and Q with voter A. That [lost acknowledged writes](bugs/returning-original-splits-shard.md).

## Options

| Option | Result |
|---|---|
| P stops itself after a long silence | A hypervisor stops its clock too, and a partition would stop healthy nodes |
| Resume a link only after the existing audit, or else repeat the check | The audit is in the arbiters' memory. After their restart it proves nothing, so every survivor of an outage would repeat its check when the zone returns, and wait for any voter that is down |
| A new replica ID at each reboot | A membership change per replica and reboot, which needs the quorum that may be missing |
| Make whatever Q relied on durable, and turn it into a witness | Chosen. It adds no wait, and reuses the comparison of witnesses |

## Argument

Call X a *successor* of Q if X's disk records Q's start. Q is its own successor. Two processes on one disk never overlap, so a running process other than Q is either a later one, which does its own check, or no successor.

**Claim.** Once Q has completed a replica's check, no process of B that is not Q's successor forms a quorum in that membership.

The check ends only when every quorum with B has another member that is accounted for, in one of these ways. Take that member M.

1. *M answered.* M had admitted Q and synced its witness. Every later heartbeat of M carries it, also after a reboot, and a process that is no successor abandons its disk instead of echoing. M admits another process only for the echo of a heartbeat
   that it sent after it gained the witness. It drops the frames of any other.
2. *M suspended its link to B, and Q used its delegated state.* A majority of the arbiters logged Q before they confirmed the suspension. M sends nothing to B until a revocation quorum has answered, which includes one of them. M adds Q to its witnesses, and keeps the
   link suspended, in its log too, until B's admitted process has echoed a heartbeat with that witness. Case 1 applies from then on.
3. *B suspended its link to M, and Q used that record.* A process of B that has the suspension revokes it before it sends, gets Q as in case 2, and abandons its disk unless it is a successor. A process from a disk without the suspension started after it, and
   needs the third voter, where case 1 or 2 applies.
4. *Q used its boot marker.* Then the earlier process ran on the same host and has ended, and a voter has excluded any copy since. A later copy does the full check, which needs that voter.

What P did before M's answer or suspension is within Q's bound, so Q votes in no term in which P can have won. A term therefore has one leader, and Q votes only for a log with all that P committed.

## Limits

The argument needs M's witness, or one arbiter's record. These cases have none. In each, the other members announce Q to M within a second of reaching it, so a loss also needs a partition between M and them that lets P through.

| Case | Why it remains |
|---|---|
| M was waived | The operator has accepted the loss |
| The disk of M or of the arbiter is wiped or restored while P may still run | That is damage in a second zone: B counts as restored until P has stopped |
| M answered with a hung disk, and then lost power | Its silence would stop the shard, which has only A otherwise. A hung voter has always answered |
| M joined the shard after Q's check | No check asks it |
| An arbiter itself runs twice, and the link reaches first its copy and then its original | The original reports nothing |

Before cluster version 8, cases 2 and 3 lack their messages. The simulator has lost a write and diverged a shard there, so it injects the fault only from version 8.

Two clones of one memory image send identical messages, and no protocol can tell them apart. A copy on an empty disk has another disk ID and other replica IDs, so Raft's membership changes order the two.

## Tests

The scenarios in `duplicates.rs` script cases 1 to 3, with and without a reboot of all arbiters, and the target of a later move. The simulator's `duplicate_process` pauses a process, runs a copy, and resumes the original amid the other faults.

## Review

An independent model-run review found no new loss, on real processes. Each variant ran once, with writers on both processes. The copy was cut off from the third zone, and the original from the partner's.

| Variant | Nodes | Acknowledged puts lost |
|---|---|---|
| The copy uses the delegated state | 3 | 0 of 17,616. Release 0.4.0: 110 of 20,112 |
| The same, and the partner's zone reboots | 3, 6 | 0 of 38,619 |
| The same, and the other two zones are cut off from each other | 6, 9 | 0 of 24,920. Release 0.4.0 on 6 nodes: 924 of 14,252 |
| Both processes have the suspension | 3, 6, 9 | 0 of 49,180 |

The copy usually abandons its disk too, once it reaches a peer that has a later log position of the original. That is still damage in one zone.

No fence fired wrongly in three runs with restarts, reboots, crash loops, pauses and partitions beside a lost zone: one on 3 nodes, and two through a rolling upgrade from 0.4.0, on 3 and 6 nodes. No disk was abandoned, and every object shard served again after each fault.

Limiting the simulator's fault to version 8 hides a real loss, which stays a [known issue](../docs/known-issues.md). Two hosts with one address were not tried.
