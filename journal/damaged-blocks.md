# Damaged blocks

## Problem

Any failed checksum made a node [abandon its disk](damaged-disks.md). One flipped bit on each of two nodes, in different
shards, left all 48 shards without a quorum. Nothing read idle data, so the second bit was found by the first node's rebuild.

## Options

| Unit of repair | For | Against |
|---|---|---|
| The disk | One path | The problem above |
| The shard, by a snapshot | Exists already | Copies up to 4 GiB for 4 KB. Only a leader sends one, and the damaged replica may have the longest log. A block of a small flush spans many shards |
| The block's bytes | Smallest | Replicas merge at different times, so no peer has the same block |
| **The block's key range** | Any peer can supply it, and all three replicas may be damaged in different ranges | A second way to move rows |

The rows must match the replica's applied index. Stopping the apply until they arrive would stall a leader. Instead the
replica retains its log, and replays the later entries over the peer's rows. The mutation `skip-repair-replay` omits that.

## Decisions

- **A failed read restarts the shard's state machine, not its term.** A lost read job leaves keys locked. Stepping down would
  pause the shard for an election; an empty entry takes one commit, and gives the next machine a new ID.
- **Non-blocking reads report damage as a miss.** The first version caught the error around every call of the state machine.
  Now only jobs fail.
- **Damage is not stored.** A restart finds it again, and the format needs no change.
- **Scans skip tables inside a buffered range deletion.** They used to read and mask them, so a repair would have taken effect
  only after the next flush.
- **Lost metadata is recomputed.** Index and filter are 1.5% of the bytes, and a flush's table spans all keys, so losing them
  would cost the disk. Blocks have no length field, but a running CRC finds each end, and the manifest's checksum confirms the result.
- **Merges continue above a damaged run.** Otherwise one range without an intact copy would stop the node's writes at 64 runs.

## Headers and the manifest

No peer has a replica's header, and a start that found its block or the manifest damaged abandoned the disk.

| Option | Verdict |
|---|---|
| A second row per applied entry | Costs every write |
| Abandon only the replicas of the block | One block holds the headers of all replicas |
| A second manifest file | Three more syncs per save, and two versions after a crash between them |
| **The manifest holds the header rows, and its file holds it twice** | Chosen: a flush copies the changed headers, and no sync is added |

A deleted or truncated manifest still costs the disk. The simulator now flips bits in header blocks and manifests on several
nodes, and restarts some before they notice.

## A leader with damage and two incomplete followers

The simulator found one more case: a damaged leader, one follower behind its log, and one with only a tail. No peer could
reach the leader's index, so the follower with the tail now passes it on.
