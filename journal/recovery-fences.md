# `admin recover` took silence for destruction

## Problem

Release 0.3.0 recovered a shard once two voters had been silent for 5 s. A paused or cut-off node is as silent as a destroyed one, so the
README listed four ways to lose a write, each with a test that was expected to fail:

| Execution | Result |
|---|---|
| [Two former voters keep running](bugs/former-voters.md), or resume with stopped clocks | They serve old data, and acknowledge writes that are erased later |
| A shard's leader misses the controller's recovery | It accepts writes to a lost bucket |
| [The quorum has moved to added nodes](bugs/recover-ignores-unknown-nodes.md) that no survivor knows | The command overrides it |
| [Two recoveries share no running node](bugs/earlier-recovery-supersedes-later.md) | Wall clocks decide which stays |

**Wrong guess:** that no protocol avoids these. The proofs were right, but assumed that silence permits a recovery, and that nothing
outside the cluster lists its nodes. The inventory now does.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer wait, or more polling by returning nodes, as in 0.3.0 | Former voters see exactly the loss of the third zone, in which they must serve |
| Account for two voters of each shard | The survivor may not know the latest voters |
| Account for every node | One node that is down for other reasons blocks all recoveries, or tempts the operator to declare it destroyed |
| **Account for every node of two zones** | Every quorum spans two zones, so it has a member there, whoever knows it |

## Argument

The command takes an epoch in the inventory, and sends a *fence* with the ranges of its shards. A node confirms it once it is in the log
and every worker has stopped the covered replicas and standbys. Only then does the command inspect the logs and send its orders.

1. **No earlier configuration answers afterwards.** An answer needs a commit or a round that began after the request. Each needs a member in
   a fenced zone, which is stopped, replaced or destroyed. A vote or an acknowledgement that was in transit concerns only earlier requests.
2. **A shard cannot miss the controller's fence.** Frames carry a digest of the sender's fences, and a node drops the messages of any
   other digest. So a leader has the fence before it completes anything. It steps down then, because a write that it had already proposed
   would otherwise be acknowledged after the retransmission.
3. **A restored disk cannot forget a fence.** Its rollback check needs the other voters, or the arbiters of a suspension. Both kinds of
   frame carry the digest. A fence in a file of its own would not have been covered by the log's witnesses and the boot marker.
4. **One recovery per shard and epoch.** A node confirms no fence while it has another of the same or a later epoch, and the survivor
   accepts an order only for its latest fence.

Frames carry a digest and not the epoch, because a killed command can leave its fence on a single node that the next command does not
reach. With equal epochs, that node's replicas would have stayed stopped without anyone's knowledge. Now its fence spreads, `status` shows the
shards without a leader, and the next command recovers them from their most advanced replica.

## No waivers

The command used to waive every silent node on each new voter, because a link between two of them may be suspended with lost arbiters.
That also ended the rollback protection of all other shards on those nodes. Waivers per shard would have needed a link that is suspended
for some shards only. Neither is needed: arbiters are in different zones, so at most one is silent, and a destroyed one counts as revoked.
A suspension with a single arbiter in the silent zone still waits, and `status` names that node.

## Writes that were reported as `not_committed`

The caller may have deleted such a write's bytes. It could take effect in three ways:

| Way | Fix |
|---|---|
| A delayed copy arrives, and the survivor lacks the row that fenced its ID | The reconciliation expires all earlier request IDs. A lookup then answers `expired`, never `not_committed` for a lost write |
| The controller has lost the fence of an ID whose bucket did not exist | The same, for every name without a bucket. Existing buckets abort earlier IDs that have no outcome |
| The survivor's log has the entry, which the lost quorum had overwritten | A survivor that proposed the entry itself, and saw no commit, does not apply it |

That left IDs from the future, and the entries of a follower or of a restarted leader. [A later change](not-committed-after-recovery.md) closed both.

## Superseded data

A returning replica may have the only copy of acknowledged writes, and 0.3.0 erased it. Its rows cannot stay in the engine, because
row keys have no shard ID and the recovered shard may need the range on that node. It is written to a file first, with its log and
its archived tail. The recovered shard waits for that file if it needs this node, and a disk without room keeps the stopped replica.

## Version 6

A cluster without a quorum cannot run `admin upgrade`. A second protocol for it would have kept all four bugs, so the fence raises each node's
cluster version itself, after the command has seen that every answering node supports it. Recoveries by 0.3.0 have no fence. For them, one
question to each peer after a start remains. The detection of pauses, the polling and the vouching are gone.

## Costs

- A command that is killed after its fence leaves its shards stopped until it is repeated. With the controller among them, no shard serves meanwhile.
- Two nodes exchange no shard messages until both have a new fence.
- After the first recovery, each frame has up to ten more bytes.

## Checks

Each of these was disabled in turn, and a test in `recovery_fences.rs` or `end_to_end/recovery.rs` failed: the digest, the step-down, the question after a
start, the omission of failed proposals, the expiry of request IDs in a shard, the files of superseded replicas, and the copy of the catalog.
On real processes, a cluster that 0.3.0 had recovered once, and a second time in part, was refused while it ran 0.3.0. After a restart with this
release it was recovered at version 7, with all 30 keys.

**Wrong guess:** that the reconciliation may date the recovery. In one of 1,000 simulator seeds, a write began after the order, waited for the
reconciliation, and was expired at the age of 209 ms. The order now dates it.

A review by another model found that no checkpoint restated the fences, so a node forgot them once its log was released. The test had a checkpoint, but released no segment.

## Review

Another model read the change, and ran it on six processes that began with release 0.3.0.

| Find | Evidence | Fix |
|---|---|---|
| No checkpoint restated the fences. Two fenced voters that released their log and restarted elected a leader | The test for this never filled a segment. It fails with segments of 8 KiB | Each checkpoint restates them |
| A shard without any copy waited for destroyed nodes, which can never run again | 12 of 96 shards could not be restarted | The fence accounts for silent nodes, from the inventory |
| Each such restart took an epoch, of 255 | Those 12 shards took 12 | `--shard` takes a list |
| A controller that kept its leader stayed at version 6, and refused `admin upgrade` for the lost nodes | The same run | It adopts version 7 with the recovered descriptor |
| A silent node has recovered a parent whose split it missed, and `--shard` then recovers only the child. No fence stopped the parent | Reading, and a test of the planner | A fence also covers every shard that still appears stopped |
| A fence counted decommissioned nodes as destroyed, and a destroyed arbiter counts toward a revocation. One that still ran could confirm the ended suspension to a restored node, which then lost writes | Reading, and a test of the planner. The simulator switches such nodes off | A fence has two sets. Only the IDs of `--destroyed-node` count as revoked. The inventory keeps them, so a repeated command needs no option |
| A paused node of 0.3.0 erased a superseded replica before it exited | Its log. It answered no read | None; the manual says to upgrade it first |

Commands that were killed after taking their epoch, and two concurrent ones with copies of the inventory, lost none of the puts that ran beside them.
