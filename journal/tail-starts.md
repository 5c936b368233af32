# A tail starts at the latest entry that the third zone has

## Problem

A [tail](tail.md) started only at the leader's applied entry, and its conditions were evaluated after the third voter had failed, when they could no longer become true.
Independent model-run tests found three outages of that kind, and reading found three more. In each, writes waited for a whole snapshot.

L is the leader, F the voter that is far behind, T the third voter, and a and b the standbys in the zones of L and T.

| State at T's failure | Why there was no tail |
|---|---|
| b fails seconds later | L had committed on a and b, so its applied entry was on one voter |
| L restarts, with or without a tail | Its evidence was in memory, and a continuation needed it too |
| The shard is a new child | No leader had heard T in the child |
| A promotion is in progress | No grant in a joint configuration |
| A split is uncommitted | A tail takes no split |

`zonemeta-simulator --catch-up` stalls all snapshots, and staggers a zone's failures. Of its first 60 seeds, 24 had an outage before the change, some of them through the
[rollback](bugs/zone-crash-deadlocks-rollback-checks.md) [checks](bugs/refreshed-bound-waits-for-failed-leader.md).

## Options

| Option | Result |
|---|---|
| Start at the applied entry, and let the standbys release nothing that only a tail has acknowledged | Unsafe, by reading. F may hold the only copy outside L's zone of entries that T lacks, and a new tail discards them. A returning b also skips its entries |
| Keep every tail as a segment, and let an incomplete replica apply the segments of all members | It would need no condition. Not built: it applies splits and membership changes to rows of an earlier header, and an empty replica has no rows to start from |
| Hold commits on the standbys until the tail has started | Not built. It adds an engine flush to each failover, and fails if F returns a moment later |
| Start at the latest entry that T has, and send the rest from L's log | Chosen. The invariant stays as it was |

## Safety

The invariant: without any one zone, a complete voter and the logs of the others reconstruct every committed entry.

**The start.** F discards its log only if it lacks the start P. It suffices that a complete voter T in the third zone has P: everything that F discards is
before P or uncommitted, and F acknowledges only a log without gaps after P. So T and F together have each entry that F acknowledges, which is all that a standby's release or skip relies on.
P need not be the applied entry. L takes the highest retained index with one of these proofs.

| Proof | Why T has P | Valid if |
|---|---|---|
| T has acknowledged P to L | Directly | Always |
| L followed T while P was committed | [The earlier argument](bugs/no-tail-after-handoff.md). L now stores that index when it is elected, because its own commits ended the condition | F is no incoming voter |
| No standby votes, or L is the absent voter | P's quorum lacked F | Neither F nor T is an incoming voter |
| Two voters have acknowledged P, or a standby has skipped to it | The same | The same. A standby's report does not count in a joint configuration, where it releases by the new half |

All but the first also need the same voters at P as now. The grant carries the header as of P, so F applies no membership change twice. Its machine state is the
current one: an incomplete replica uses it only as a bound for its rows.

**T is complete** if L has seen it so in P's term or later, and has granted it no tail since. F lacks P, so F led no term after P's commit. Every such term was led by T, which was then complete, or by L.

**A continuation** is accepted only by a voter whose log has L's base entry. It discards nothing, and extends a log for which the invariant held. So it needs no evidence.

**Evidence in the log,** from cluster version 8. L logs each voter's term and index. Before a grant to a voter, it logs the table without that voter, and waits for the sync. A start uses the table only if the
[boot marker](boot-marker.md) shows that the replica has all that it ever synced. It is then the table that the previous process had at its latest grant, or a later one. Any other start logs an empty table
before the marker can list the replica, so a second restart cannot revive it.

**A child** starts with both other voters as complete in term 1, which admits only a tail at its initial entry. Two complete voters hold the split, and each applies it before it gives up its rows.
A voter that lacks the initial entry is not one of them, so the third is.

**In a joint configuration,** the source and the target are in one zone, and either can be T. The source is safe only while it votes, because it is erased afterwards. So it does not count once `LeaveJoint` is in the log,
and `LeaveJoint` waits until the target is complete and has every entry up to the latest grant, if another voter has or may need a tail. That also closes an older gap: a tail could commit a whole promotion whose target lacked the tail's start.

**A split** can be in a tail if it was [prepared](prepared-splits.md). The tail may then start before it, with the earlier header, also if F has given up the child's range already: that state also results from a grant and a later offer.
Below cluster version 8, no split is proposed while a live voter is far behind. L cannot retract one that T has not acknowledged, because a later L cannot tell whether T committed it as the leader.

## What remains

| Case | Why |
|---|---|
| L reboots at T's failure, and T is waived | Waiting is the only safe answer. In one execution L granted T a tail while F was down, and L's disk was then restored to a state from before. In another it did not. L and F have the same state in both, and in the first, a tail on F leaves the rows only on L. `survive_loss_of_restarted_leader_while_failed_voter_has_a_tail` is the first without the restore |
| F returns long after T failed, and b fails before F's snapshot or T's rebuild ends | L has dropped the entries after P at its hard memory limit. Standby a has them, but F would have to copy them all before the first commit. Not built |

## Cost

- A move beside a voter that catches up needs a live target to end its joint configuration.
- The first grant to a voter waits for one log sync. Each election adds a record of about 30 bytes per voter, and so does each pause in the writes of a shard with standbys.
- While standbys commit, the leader keeps the later entries up to its hard memory limit instead of the soft one.

## Review

An independent model-run review read the start's proofs, the logged evidence, the continuation and the copy without a new term, and found no unsafe execution. The joint configuration got the least attention.
Nodes of releases 0.3.0 and 0.4.0 were considered by reading only.

| Tried | Result |
|---|---|
| Six processes under a checked history, once: a zone fails node by node during another's catch-up, and the remaining zone is then wiped | No lost write and no stale read. The run did not record whether a tail had started before the applied entry |
| The three scripts of the outages above, on real processes | Every shard was writable within 1.8 s |
| Seeds 10,000 to 10,129, each plain, with `--churn` and with `--catch-up` | All passed |
| A deliberate bug: the tail starts at the applied entry | `keep_entries_of_standbys_in_tail_when_the_zone_of_the_leader_is_wiped` had passed, because the failed standby still had the entries. That standby now returns and releases them first, and the test fails |
