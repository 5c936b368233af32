# Recovering a lost quorum

This describes release 0.3.0. [Fences on two whole zones](recovery-fences.md) have since replaced its waits and clocks.

## Problem

With two of three voters gone for good, a shard stops, and so it should: the survivor may lack acknowledged writes. The operator needs a way to accept that loss. It must not add a second failure: a commit in one zone, a reused version, or two groups that serve one range.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Edit the survivor's files offline | Stops a node that serves other shards, and cannot see whether a quorum exists |
| Shrink the configuration to the survivor, then add voters | One zone holds a majority meanwhile, and growing a group needs membership steps that nothing else uses |
| Keep the replica IDs, and let empty replicas vote | The lost replicas would be valid members if they returned |
| Give the survivor a new configuration of three new IDs | Chosen |

The first version of the chosen design appointed the survivor as leader without an election, because the other two voters do not exist yet. A crash before the first snapshot would then have needed a second recovery. Splits meanwhile needed a candidate to be able to create an empty voter. With that, recovery only rewrites one header, and the usual election and snapshots do the rest.

## Fencing

Generations, terms and replica numbers jump to the next multiple of 2^32. The existing rules then do the fencing: every earlier ID counts as removed, and every map prefers the new descriptor. The time and the survivor's zone are part of the jump, so of [two recoveries into one era](bugs/earlier-recovery-supersedes-later.md) the later supersedes the other.

**Wrong guess:** that returning replicas meet the survivor with their first pre-vote. Campaigns go only to voters. In the test that recovers from an extra copy, the three earlier voters elected a leader before one of them contacted it, and the other two then stayed bound to that erased leader. A campaign now also asks the learners.

Two earlier replicas that reach each other but no recovered replica still form a quorum. No protocol can prevent that, so the command tells the operator to keep them stopped.

## Versions

The survivor does not know how many versions the lost replicas assigned. Its counter jumps by 2^36, which is 80 days at 10,000 writes per second. A jump of 2^40 was the first choice. But a recreated bucket adds the counter to its base, and versions end at 2^53, so that would have allowed only 8,192 recreations of a name; the catalog allows 10,000.

## The survivor's log

It is applied to its end. An entry that the survivor has synced may have been acknowledged by the lost leader, although the survivor never learned of the commit. An entry that was not committed had an unknown outcome, so it may take effect.

## Splits that the survivor missed

Its replica then covers a child that the map already has. Refusing would leave both shards unavailable for good. The command surveys each such child: one with a replica elsewhere is cut off the survivor's range, and one without is recovered from the survivor's rows in the same engine write.

## Simulation

At first the simulator ran no recoveries, because its checker rejects any lost write. [It does now](simulated-recovery.md).

## Returning former voters

**Wrong guess:** that nothing can stop two returning voters, because they see what they would see if the third zone were down.
That holds only while they reach no informed node. On real processes they served old data and acknowledged writes beside a
reachable recovered shard: only a recovered replica could tell them, and they asked none before their election. If the survivor
was down, they learned of it from the controller a second later. A child of a split that only they knew was never fenced, and
its report took its range back in every map.

| Option | Why not |
|---|---|
| Wait for the third voter, or for the controller | Stops service during a zone outage, and the former voters may be a quorum of the former controller too |
| Recovered nodes notify the lost ones until they acknowledge | Needs a durable list in every recovered shard and its snapshots, and races with the election after a pause |
| Clients refuse answers of an earlier era | The returning node's own client has the old map |
| After an absence, ask the peers and two nodes per zone first | Chosen |

The check drops shard messages, so it needs no rule in elections or leases. Its timeout of 400 ms starts at the first answer and
ends within the wait that every start has anyway; 600 ms dropped the first pre-votes. Pauses and isolations under 4 s skip it, because the command waits 5 s before it
counts a node as lost. The four `quorum_recovery::fence_*` scenarios for former voters each fail without it.

Maps now ignore a descriptor that starts within one of a later era, and a recovered descriptor removes the boundaries of lost splits.

## From a timeout to a rule

With only the timeout, two voters that resumed from a pause and heard no informed node for 400 ms served old data.

| Option | Verdict |
|---|---|
| A longer timeout | Moves the failure, and delays every restart during an outage |
| Wait for every peer after an absence | One voter's pause during which another fails would stop the shard until an operator acts |
| The command first announces the recovery to every node, and any of them then vouches | An announced recovery may not happen, so it could only revoke vouching, for an unknown time |
| **Per shard, wait for its other nodes, unless a voter that was present or the controller vouches** | Chosen |

A start needs no new wait, because the survey already has one. Its exception, a suspension that arbiters confirm, could overtake
the arbiters' own answers; a confirmation now counts only after that answer. Three nodes need no wait after a pause, because a
recovery needs a fourth.

**Wrong guess:** that dropping shard messages prevents a lease. A node does not count its own pause against its peers, so two nodes
that were paused together continue the same support epoch, and the former leader had its lease back after one heartbeat. The
earlier tests hid this, because the answers arrived within 2 ms. A lease now ends with the fence.

What remains cannot be removed. Former voters that keep hearing each other, or that had suspended the survivor and return with
their arbiters, receive the same messages as the survivors of a zone outage, which must serve without an operator.
[Former voters](bugs/former-voters.md) has the executions.
