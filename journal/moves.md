# Moving and removing replicas

## Problem

Repair, balancing and decommissioning all move a voter to another node. A move must fail no operation, keep every commit in two zones, survive the loss of any participant, and leave nothing behind. Until now a node's replicas and peers were fixed at bootstrap, and only disk replacement changed a membership.

## Who drives a move

| Option | For | Against |
|---|---|---|
| The controller sends each step, as PD does for TiKV | Leaders stay simple | A controller failover must find out where each move stands. The controller's own move depends on itself |
| The descriptor states the goal, and the leader reconciles | One request per move. The next leader continues. Disk replacement is the same code | The leader needs the target's disk ID, so it must be the target's peer first |

We chose the second; the first was not built. Changes to the descriptor share raft-rs's limit of one unapplied configuration change, so nothing has to be checked again at apply.

## Moving the leader

raft-rs leaves a removed leader in office. The source could hand over to the target inside the joint configuration, which is one transfer. But a target that receives other snapshots is a poor leader, and waiting for it prolongs the state in which both replicas of the zone are needed. The source therefore hands over to another voter before the joint configuration. It waits until the learner has caught up, so the snapshot is sent once, within the zone.

**Wrong guess:** that a leader which never proposes its own removal is never removed. The 182nd simulator seed elected the outgoing voter with `LeaveJoint` in its log. It committed the entry, and raft-rs panicked on its missing progress. It now steps down at apply. It cannot campaign afterwards, and a campaign is what makes bound followers ask for their release, so it sends releases itself until it is erased.

## When a move is complete

A replica that has not learned that `LeaveJoint` committed still needs the old half. Erasing the source, or switching its node off, must wait until a majority has synced that commit. The leader already appended one more entry for this, but kept the fact in its own memory. It is now part of the membership, and the descriptor's `nodes` change with that entry. A node that no descriptor lists is therefore not needed by any quorum.

A target that dies just before its promotion is promoted anyway, for up to 500 ms. This is the same as dying just after it, and the planner repairs it. It did break the simulator's rule of one damaged disk at a time (2 of about 3,800 seeds), which counted only voters.

## Who may erase a replica

| Option | Why not |
|---|---|
| The replica, when it applies its own removal | It usually never receives that entry |
| The replica, when the map no longer lists it | Sound for a shard alone, and it was the first design. But the replica may hold an unapplied split, and with it one of two copies of the child. It would also erase the last copy of a shard whose new replicas are lost |
| The replica, when a member says so | Chosen. The map only says whom to ask |

Replica numbers only increase, so a member recognizes a removed ID without a list: it is at most the last number and is not a member. Every message from such an ID is answered with the proof and dropped, so a stale replica raises no term. A tombstone of the highest erased ID per shard stops a delayed snapshot from recreating the replica with no votes and no log.

Tombstones are never deleted, because messages have no maximum delay. Each is one row for a shard that the node once held.

## Peers

A peer is added when a local replica needs it, or when its heartbeat says that one of its replicas does. The second case lets a leader reach a new or wiped node that knows of no shard.

- Dropping a peer at once would end support that was promised. The node stops sending heartbeats after 10 s, and drops the peer once the support has run out.
- Epochs were counted per peer from one random start, so a peer that was dropped and added again would have repeated them. One counter now serves all peers.
- A dropped peer's witnesses go with it. They protected only shared shards, and the replica that took over has caught up and witnesses the peer itself.

## What a changing cluster broke elsewhere

| Found by | Failure | Fix |
|---|---|---|
| Reading the code | The median clock took the first two live voters, which in a joint configuration can share a zone | It uses one half |
| Reading the code | A node that was down while the controller moved to new nodes knows neither the controller nor the address of the candidate that needs its vote | Nodes exchange registries while the controller is silent |
| 4 of the first 300 seeds | A decommission never ended, because the zone's only other node held the extra copy and could not be a target | A move promotes the extra copy |
| 1 of 4,000 seeds | An idle client knew only nodes that had since been decommissioned | It falls back to its endpoints |
| 1 of 9,000 seeds after that | A client knew the live nodes, but had suspected them since an earlier fault, and nothing probed them | It probes a random node too |

## Deliberate bugs

The counts are from about commit `b52ea3b`.

| Patch | Seeds | First failure |
|---|--:|---|
| `remove-unknown-replica` | 2 | No recovery after the faults |
| `cancel-promoted-move` | 2 | The same |
| `keep-removed-leader` | 59 | The raft-rs panic |

Disabling the registry exchange failed no seed in 200 s of runs, so the simulator does not show that it is needed. Only scenario tests cover it.
