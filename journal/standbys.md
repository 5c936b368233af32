# Staying writable after a second failure

## Problem

With one zone down, each shard has two voters, and needs both. On 9 nodes, losing one more node made a third of the keys
unavailable, also after the repair had added a third copy, because that copy is a learner. Among 400 survivors, some node
fails or needs a restart within the hours that an outage lasts. Every commit must still span two zones.

## Options

| Design | Cost before the second failure | Needs | State |
|---|---|---|---|
| Two log-only voters that receive every entry | Twice the log writes, and three followers per leader instead of one | Nothing outside the shard | Built in `1798353`, removed in `41af641` |
| An arbiter that fences the failed survivor | None | A controller that survives a zone and a node; a fence per epoch, after leases expire; a proof that the survivor is not rolled back | Not built in that form |
| Two log-only voters that share the absent voter's vote | Heartbeats | Nothing outside the shard | Shipped |

The third is the second with its arbiter inside the shard. Giving the two survivors two votes each, and the absent voter and
two standbys one each, leaves the survivors a quorum by themselves. The standbys then do nothing until a survivor fails, and
the fence is an ordinary election or commit on them. It is the quorum system of Cheap Paxos (Lamport and Massa, 2004), with two
auxiliary nodes so that no quorum lies in one zone. A central arbiter would need the same log-only replica for the survivor's new
partner, plus a second protocol and nine controller voters, and could not cost less than nothing. It was therefore not built.

Forms that were considered on paper:

- **A permanent joint configuration** of {A, B, a} and {A, B, b} has the same quorums, and raft-rs can express it. But it drops
  C, so zones a and c together are no quorum, and one zone holds a majority of each half.
- **A `Replica` without rows** would reuse votes and bindings. It needs an engine flush before its log can skip ahead, claims
  its range, and keeps the node from holding a learner of the same shard. With three nodes per zone, that node is sometimes the
  only target of the rebuild.

raft-rs has no weights. It now sees two voters, the replica and a placeholder for a quorum, and `Membership` decides every
election and commit. That holds without standbys too, so there is one path.

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| A scenario test | A restarted peer has no time of last contact, so its downtime counted from the election. Every restart replaced the standbys at once | The leader records when each member went down |
| The first run on real processes | After a third fault, 1.3% of operations failed for as long as it lasted, although every shard had a leader. Clients had missed the rebuild, knew two dead voters and an isolated one, and that one kept answering | Such an answer refreshes the map, for all stale shards in one request |
| Seeds | A voter was promoted on its own standby's node. A node is not its own peer, so after a zone loss that quorum never formed | The standbys leave before such a promotion, unless it is the urgent rebuild |
| Seeds | A decommissioned node left the registry while a quorum needed its standby | It stays registered |
| Seeds | A standby's survey waited, and status named no node | A voter without a leader names the down voters |
| 600 simulated nodes | The second failure, 30 s after the first, stopped shards. The first had taken the controller's leader, and a new one allows idle nodes 29 s before it counts them as down | The shard's leader reports for how long it has been alone |
| A model's review by reading | **A lost write.** The survey asked for one member of each quorum. In a quorum of three, that member can acknowledge after it has answered, while the leader still counts the forgotten acknowledgement. 4,000 seeds had not found it | The survey needs every voter that can have led. The absent voter needs both standbys, so a standby need not wait for it |
| The same | Standbys outlived `admin recover`; a restart revived a removed one's entries; `admin recover` counted standbys that no longer existed | Each is checked |

The wrong guess behind the lost write was that "every quorum contains a known member" was the rule for three voters. It only
coincided with the rule, because there the other member of a quorum is the leader.

## Left open

- Standbys held their entries in memory, and each checkpoint restated them. That was [fixed later](bugs/standby-checkpoint-stalls-log.md).
- A split that commits on one voter would leave the child's rows in one zone. The standbys now [leave for a split](splits-during-outage.md).
- A zone's loss took a voter and a standby of each shard whose third node was down. Those now have [standbys in that node's zone](same-zone-standbys.md).

## Runs

[docs/design/standbys.md](../docs/design/standbys.md#measurements) has the current ones.

The two built designs ran once each, on `a138385` with and without the change of `1798353`: `zone-loss.toml` on 6 nodes at 30,000
operations/s per node, for 40 s with the zone lost at 1 s, on reserved cores of a busy machine. The generator lagged in both.

| Standbys receive | Median write p99 of seconds 21 to 40 | CPU per operation, whole run |
|---|---|---|
| Every entry | 30 ms | 19.0 µs |
| Entries on demand | 22 ms | 18.7 µs |

The difference is smaller than expected, because busier workers batch more, and one pair of noisy runs does not measure capacity.
The doubled log would lower the disk's roofline, and on demand adds no time to a failover, which waits for the detection anyway.

## Found after the first fixes

| Found by | Fault | State |
|---|---|---|
| A second review by reading | A leader that committed before its own sync could answer a survey without that entry, and standbys then elected a rolled-back voter. An incoming voter could count a vote that its standby had forgotten | Fixed in `3c9c2f8`, and [tested](bugs/untested-standby-rollback-windows.md) later |
| The promise check | A wiped survivor was promoted while empty, and its survey then waited for the lost zone. Two such offers held each leader's snapshot permits, so nothing was rebuilt. The seeds missed it, because they require service during the outage, and a rebuild only after it | Fixed in `df07d11` |
| Seeds, about 1 in 10,000 | Two voters are down and the third commits on standbys. One returns and gets a snapshot, and the leader's zone fails before the standbys have left. The returned voter needs both standbys, and the other cannot copy a log that starts after its own. `admin waive` does not help | [Fixed](bugs/returned-voter-cannot-lead.md) |
| Seeds | The only live voter has a damaged block, and both others need a snapshot. No replica has the rows, so none is sent | [Fixed](bugs/damaged-only-current-copy.md) |
