# A split beside a missing voter is prepared first

## Problem

During a zone's outage, the [standbys left for a split](splits-during-outage.md), and both halves added new ones. A survivor's failure within those dozen commits stopped both halves until it returned.

Keeping them has two obstacles. A split that commits on the standbys leaves the child's rows on one voter. And the child's standbys do not exist before its first election.
The first obstacle also [kept a split from committing on a tail](bugs/pending-split-blocks-tail.md).

## Options

| Option | Result |
|---|---|
| No split during an outage | A hot range stays on one node for hours, which is why those splits were added |
| The split commits only on two voters | If the follower fails within that round trip, the entry blocks the log. A new leader cannot retract it, because the failed voter may have committed it |
| The failed voter derives the child from the parent's standby | The parent's repair releases those entries while the child still needs them |
| A preparation on two voters, and then the split on any quorum | Chosen. The parent's entries are not needed, and nothing blocks the log |

## Design

From cluster version 8, if a voter is not in sync or the shard has standbys, the leader appends `PrepareSplit`, which changes nothing. When it applies that entry, it appends the split if two complete voters hold the preparation, and an empty entry otherwise.
The child inherits the membership with its standbys. A standby that does not exist answers a vote request with `MissingVoter`, and the candidate creates it.
A voter with the split in its tail cannot apply it, so the leader tells it to give up the child's range, as a snapshot offer would. The child then grants it a tail at its initial entry.

## Safety

**The child's rows are in two zones.** No row changes between the preparation and the split, which have one term and adjacent indexes. So a voter with the preparation has the child's rows and the split's content.

1. It keeps the preparation in its log and its checkpoints until it applies a later entry. That is the split, if the split is committed.
2. It has the entry itself, and not a snapshot at its index: the leader decides in the step in which it applies the preparation, before it can offer one.
3. Each path on which a replica gives up rows already passes the IDs of the committed splits, and makes a replica that holds one apply it first. A replica with the preparation now appends that entry there.
   It is committed, so the append can replace only entries that never commit. [No other ID](bugs/cancelled-split-is-restored.md) may do that.

A voter with the preparation is therefore the same as one with the split. The child's standbys skip to its initial entry, which two voters have in that sense, and retain all later ones as usual. So does a tail in the child.
An incomplete voter that gives up the range drops any snapshot from before the split, and keeps its log.

**Quorums do not change.** Each replica of the child starts with the same membership, so its quorums intersect from the first election on.

**A new standby needs no rollback check** if a completed check on its node showed the range as undivided at the start of the process. The shard did not exist then, so the standby has no past. Replicas already had that rule.
It needs each member of the split's quorum to [report the split](bugs/standby-hides-split-from-rollback-check.md). Any other standby that a candidate creates runs the usual check before it votes.

## Result and cost

In a scenario, any of the four survivors fails at up to 17 instants from 0 to 80 ms after the request, and both halves accept writes within 2 s. The same failure of the follower stopped them from 1 to 60 ms before.
Such a split takes two commits, and writes pause for both. With standbys it took about a dozen, and otherwise one. A split with all voters in sync is unchanged.

## The replacement of standbys

That interval remains, and was not attempted in code. The standbys still leave together before new ones join.

- For a failed standby, the shard already needs both voters, so nothing is lost.
- For a better placement, a graceful stop or a decommission, a third standby would have to join through a joint configuration with the old pair. Until two voters have that entry, its skips prove nothing, and
  the replaced one must stay. Each of its phases also needs a way back if it fails.
- With two nodes per zone, a voter that moves to its standby's node exchanges places with it. Both are on one node between two steps, unless one joint configuration changes both.

## Review

An independent model-run review found two gaps in the argument, and fixed both: a [cancelled split could be restored](bugs/cancelled-split-is-restored.md), and a [standby could omit a split](bugs/standby-hides-split-from-rollback-check.md) from its answer.
The simulator's seeds had shown neither.

Two runs on six processes, one before the fixes and one after, split shards during a zone's outage. Survivors were killed, paused or powered off within about 1 s of the requests, six times per run.
Their checked histories had no lost write and no stale read, and all replicas had equal digests. The checker's 20 reports are unrelated to splits:

- 19 are expired request IDs. For 18, the key had been imported before, which [expires earlier IDs](../docs/guarantees.md) from cluster version 8. The other, a lookup, was not traced.
- One is a location that was listed within the grace period of its second release. The workload had already acknowledged that release, from a listing with `min_age_ms` 0.
