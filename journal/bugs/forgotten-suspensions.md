# A restore forgets a suspension

**Found by** reading, and then in two scripted scenarios on six nodes. Both ended with a leader of an outdated term.

**Cause.** A [suspension](../old-disks.md) proves that a link is unused only because its node revokes it before it sends. B suspends its link to A, and is restored to
before that. This copy, B′, knows no suspension. It passes its rollback check with A's answer and C's delegated state, and commits with A. The arbiters still hold the suspension, and two later starts use it:

| Then | What replaces the missing answer |
|---|---|
| A fails, and B is restored to the disk that has the suspension | That disk's record that the replica was current |
| B′ fails, and A is restored. Each disk has been restored only once | The state that B had delegated to C |

The second was not known. Witnesses hide both unless C and the other peers are cut off from B′, which is why the first attempt at a scenario failed in its setup.

## Options

| Option | Why not |
|---|---|
| B′ revokes what it has forgotten | It cannot know the arbiters, which can be any nodes |
| C stores B's suspensions, and names them in its answer | C cannot tell when one has ended, so each reboot would wait for arbiters that may be gone |
| C's copy of the delegated state vouches for the suspension | Standbys delegate nothing, and a restart of C's process would lose it |
| C syncs a witness before it answers | It covers neither the delegated state nor B′'s own suspension of the link to C, and it silences a voter whose disk hangs |
| The [boot marker's](../boot-marker.md#safety) lists of observed starts | Chosen for the first case |

## The record

The check of B′ needed C, in one of the boot marker's three ways. The record now has the number of the incarnation that wrote it, and each later process in which the replica is current
writes it again. It counts only if a member that every check needed has seen that incarnation or an earlier one, and no unknown start since. That excludes C's answer and C's delegated state.

The third way is a suspension by B of its link to C. The marker audits those, but a reboot erases the result. The record therefore lists the peers whose links were suspended when it was written, and
they cannot vouch for it. A disk with a later suspension has the earlier one too.

The membership for "every check needed" is the one on the disk. The replica received it after a complete check, so the log has all that a copy committed before it.
A first version stored the membership in the record, and waited after a restart within one tick of a move.

Cluster version 6 has no such lists. Its records first counted as before, and the docs said to wipe a disk instead of restoring it. The first scenario, run at version 6, then still ended with a stale leader.
A proof needs a new message and a new record, and neither is allowed before `admin upgrade`. So a record without an origin now counts for nothing: until the upgrade, a node that restarts during another
voter's outage waits for it or for a waiver. That gives up a restart that 0.3.0 survived, for the length of an upgrade. The simulator allows this wait in the runs that are not upgraded yet, and only for the restarted nodes.

## The delegated state

C already dropped B's state when B asked it. B′ can avoid asking only with a state that C has delegated. From the moment at which C sends one, it passes B's state only to the process of A
that it knows then. B′ needs the answer of that process or a later one, so it committed nothing before that process started. C also ignores a delegation while its own link to the sender
is suspended, and one from an incarnation other than the latest that it knows. None of this changes a message.

## The cost

With A down, B and C now wait after both have rebooted, even beside arbiters that kept running, unless the shard's standbys vouch for them. These executions leave the same disks and the same memory on every reachable node:

1. A fails. B and C reboot.
2. A is cut off, and B suspends the link. B′ starts and gets C's answer, and C loses power before it syncs its witness. A and B′ commit. A fails, B is restored to the later disk, and B and C start.

`wait_only_if_survivors_lose_power_together_during_zone_outage` required service there. It now requires the wait, the awaited node, and service after its waiver.

One wait has ended. A process that restarts while both other voters are down no longer completes its check alone, so it can still vouch for the first that returns:
`serve_when_third_process_restarts_before_stopped_one_returns` required a wait before.
