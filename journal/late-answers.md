# Retries that keep the attempt in progress

**Problem.** Timeouts came from the round trip of UDP heartbeats, but votes wait in TCP queues. A candidate that timed out became a pre-candidate and discarded the vote that
arrived next, while it accepted late pre-votes. Above about 1.3 s of frame delay no election ended, and terms rose without limit
([the bug](bugs/late-votes-restart-election.md)). Any peer's liveness change also reset the backoff, which lowered that threshold to about 150 ms.

## Options

| Option | Result |
|---|---|
| Add the probes' delay to the timeout | Rejected by reading. It moves the threshold, and the first probe of an idle link leaves with the request that it should time |
| Back off further only | Rejected by reading. Each failed term costs two round trips, so a delay of 2 s takes about 20 s |
| Repeat the vote request in the same term | Rejected by reading. A voter in a later term, or one that has restarted, drops it silently |
| Return from pre-candidate to candidate when the vote arrives | Rejected. It is a new transition of Raft, which would need its own proof |
| **Stay a candidate, and ask for the next term's pre-votes meanwhile** | Chosen. One term at every tested delay, up to 2 s in each direction |

## Design

1. A timeout only sends pre-votes. A candidate keeps its role, and leaves its term once a quorum has granted the next one.
2. A member's answer to a pre-vote waits behind its unsynced vote. Frames keep their order, so a quorum of pre-votes shows that the votes of that quorum were refused or lost.
3. The replica tallies pre-votes itself, for one term and across repetitions. raft-rs restarted its tally with each request, and counted a grant of the previous term.
4. Of two replicas whose pre-votes cross, the lower-ranked one withdraws. It now also ignores the grants that are still in flight, which would split the vote. A response does not name its request, so it
   counts them. Lost requests make it ignore too many, so that ends 5 s after the first withdrawal of a term.
5. Pre-votes back off to 800 ms, and wait for no sync. Terms back off to 4 s. Only a change of the shard's own members resets the first, and only a leader the second.
6. Timeouts ignore a member without support while the others are a quorum. A throttled node otherwise slowed the election that replaces it.

Pre-votes keep the short limit because they disturb nothing, and a voter that has just become able to answer should not wait for seconds.

Rounds, appends to standbys, grants of tails, handoff requests and rollback queries share `RetryTimer`, which doubles up to 4 s until that exchange makes progress.

## Safety

Election safety rests on one vote per term, synced before it is sent or counted, on the comparison of logs, and on bindings. None of those changes.

- **A longer candidacy** is an execution with a longer timeout. The candidate's votes are tallied by the same code, after its own vote is synced. Whatever changes its log or term makes it a follower, as before.
- **A pre-vote** changes no state at its receiver, and promises nothing. A wrong tally can start an election, which bound followers ignore, but cannot win one. The candidate's own request is sent only while it has no unsynced write and may lead.
- **Starting a term** is the same raft-rs call as before. raft-rs starts no pre-vote while a committed membership change is unapplied. A candidate skips that check, so it starts a term only with all committed entries applied.
- **A refused pre-vote with a later commit index** reaches a candidate's raft-rs as a refused vote, so that it learns the commit and steps down for a membership change. A refusal never adds to a quorum.
- **A transfer order** now makes a pre-candidate a follower first. The term and the vote stay, so that equals a pre-vote that was never started.
- **Delayed answers**, such as the first append of a standby, were always possible in the network.

Liveness does not need ordered frames: reordering can fail a term, and the terms back off.

## Cost

A lost grant, round or query is repeated later than before, by at most the time for which that exchange has already failed, and at most 4 s. A successor that fails during its own
election can cost the other voter one more pre-vote for each that it had sent. An ordinary failover has the same messages and syncs.

## Results

Real processes on four cores of a busy machine, one run each unless stated. The first figure of a pair precedes the bounded send queue.

| Case | Before | After |
|---|---|---|
| Frames 1.5 s late between two survivors | No leader for 42 s | Writable after 6.3 s; 1.0 s |
| Frames 0.5 s late, and two flapping nodes | No leader for 33 s | Writable after 2.3 s |
| A zone at 300 kbit/s | 11.6 to 31.2 s without a write | 6.6 s; 7.2 s |
| 18 nodes, 6 s at a tenth of the packet rate | 42 and 87 s without a write | 12.8 s; 11.7 s |
| 18 nodes, one machine at 5% of a core, a zone cut off | No leader for 10 to 30 s, term 16 | No leader for at most 4.8 s, term 7. A shard still had no write for 29 s |
| Syncs of 700 ms on all survivors: a zone's loss, then a second failure (two runs) | 9.3 and 9.9 s | 4.7 s, and 4.4 to 5.4 s |
| Then a pause of 2 s of a third node (two runs) | 10.4 and 12.2 s, at 600 ms | **10.3 and 13.1 s** |

The last case had [another cause](bugs/only-voter-waits-for-election.md).

## Mechanisms that stay

These seemed to compensate only for failing elections. By reading, each has another purpose, and no removal was measured.

| Mechanism | Purpose |
|---|---|
| Late probes count as loss | A policer drops frames without a queue, so nothing else moves the leaders of a rate-limited node |
| `MAX_QUEUEING_DELAY` | A transfer between the last two voters still pauses the shard for four round trips |
| `is_leader_returning` | It avoids an election when a jump of the round trip makes every peer fail once. It now applies only to a supported leader |
| No standbys in the zone of a live, lossy voter | That zone may drop the large packets that its idle nodes would receive |

## Review

An independent model-run review compared the safety argument with the code, raft-rs 0.7 included, and found no violation. It considered standbys, joint configurations, restored disks and members on release 0.4.0.

- Only votes of the candidate's term elect it, and they are tallied against its latest applied membership. Every path that changes its log first makes it a follower.
- The rollback check bounds a restored voter by terms, not by time, so a longer candidacy adds no second vote.
- Two statements were wrong or incomplete, both about liveness. A standby's pre-vote did wait for syncs, which is [fixed](bugs/only-voter-waits-for-election.md). A member on an earlier release lets its pre-vote overtake its vote, so a slow sync there can still fail a term.
- A refused pre-vote with a later commit index can be recorded before a buffered vote of the same member. That fails at most this term.

Four recorded histories on 6 and 9 real processes, one with three nodes on 0.4.0, had no wrong answer and no lost write. Their faults were lossy, throttled and slow nodes beside a zone's loss, drained nodes with standbys that were switched off, and
four impaired nodes during moves, splits and restored disks. With a zone down, every shard was writable 1.3 s after a 14 s cut of TCP between the other two (one run).
With a zone down and one survivor's TCP limited to 800 kbit/s, shards had gaps of up to 13 s (one run).
Two further histories followed the fix. One was clean. In the other, a node on 0.4.0 restored a replaced bucket setting before any fault, as in [that release's bug](bugs/update-bucket-applied-twice.md).
With one survivor's syncs at 400 ms, a zone's loss took 0.5 to 9.7 s, measured by writes with a timeout of 1 s.
