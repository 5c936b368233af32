# Empty, old and corrupt disks

## Problem

Raft assumes that a synced vote or entry is never lost. A wiped disk, a restored image or a damaged last log batch breaks that silently: the node can help elect a leader that lacks an acknowledged write. Of the systems surveyed, none detects a rollback in general.

## Detection

Peers witness each node's `(disk, incarnation, log sequence)`.

- **Heartbeats alone leave a 50 ms gap** between an acknowledgement and its witness. Every data frame therefore carries the position too, so a leader has witnessed whatever it relies on.
- **One witness per peer is not enough.** A rolled-back node that restarts five times has a higher incarnation number than the witness, and a disk can be swapped out and back. A first design chained each update to the witness that the node had verified. Keeping the last four incarnations, on any disk, and sending all of them in every heartbeat is simpler and covers both.
- **The check precedes all traffic.** A node accepts frames only from an incarnation that has echoed its heartbeat, which contained its witnesses. A node that finds an objection never echoes.
- **Witnesses are persisted lazily**, every 100 ms under load and every second when idle. Syncing one before each client acknowledgement would add a second sync to every write. The cost is the limit stated in `docs/guarantees.md`.

## Repair

| Option | For | Against |
|---|---|---|
| Repair the damaged entry or shard | Little to copy | RocksDB stops all writes after a corrupt compaction input, and a lost vote has no owner to repair it from. Three recovery paths to test. |
| Abandon the whole disk | One path for wipe, rollback and corruption; one atomic write | Copies the whole node for one bad block, and needs room for two copies |

We abandon the disk, except for [damaged table blocks](damaged-blocks.md), which came later. Two nodes of one copyset that are both damaged before either is rebuilt leave their common shards without a quorum. Those shards stop, and the suspect data is kept.

## When a rebuild is complete

raft-rs uses a membership only once it knows that the change is committed. Survivors that still believe in the joint configuration need a quorum of its old half, which includes the lost replica. Losing the leader's disk at that moment stops the shard for good.

Status first reported three voters as soon as the leader had synced the commit, so an operator who replaced disks back to back could hit that window. A first test of it passed without any fix, because the followers had the commit in memory. It fails once they also lose power before their sync. The leader now appends one more entry after the promotion, and reports the voter when that entry commits.

## Bootstrap

The coordinator needs the consent of every initial node, not only of the controller's voters, because each initial replica is bound to a disk ID. A node whose identity file is lost but whose data remains never consents; otherwise losing that file everywhere would start a new cluster and delete the old one's data.
