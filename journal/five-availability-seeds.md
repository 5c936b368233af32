# Five seeds fail a check of availability (open)

**Found by** the simulator, at `9bf18dd`. The diagnoses come from its traces. No fix was attempted, and only the tests named below exist.
To reproduce one, build that commit and run `RUST_LOG=trace zonemeta-simulator --seeds N --trace`.

## 36865 and 35292: clients (fixed)

See [the stuck leader](stuck-leader-with-suspect-followers.md) and [the wait for tokens](redirected-calls-wait-for-tokens.md).

## 44742: standbys leave beside a lossy voter

A zone is cut off, and voter 5 of shard 7 loses 60% of its packets. The shard serves through its standbys, on nodes 9 and 2. At 71.5 s, node 2 becomes the target of a move from node 5.
At 75.8 s, the leader retires the standbys. The move is never promoted, and at 85.9 s the shard has no standbys and no serving leader.
`plan_standby_change` retires standbys if a majority of the voters is current at one instant, which a lossy voter can be. The trace does not show why they counted as no longer useful.

## 90259: the only arbiter is lost for good

Node 5 chooses node 4 as the only arbiter of its links to nodes 2 and 3. Node 4 is lost at 6.05 s, and is decommissioned while it is down. Node 5 sends it `Revoke` for ever, so moves to node 5 never finish.
This is the [remaining wait for a removed arbiter](decommission-removes-needed-arbiter.md), which `known_issue_block_link_whose_only_arbiter_was_removed_while_it_was_down` shows.
Here node 5 has no replica yet, so no replica of those shards names the arbiter in `awaited_nodes`.

The first `Hold` requests leave 1 and 2 s after the loss. A candidate's answer counts for 3 s, so requiring a more recent one could narrow the window, but not close it.

## 41816: a listed wait that the check rejects

Node 3 of three fails at the instant at which node 2 starts, so node 2 [may wait](../docs/guarantees.md#when-a-shard-waits), and the simulator lists it as exposed. Node 2 is still surveying at 20.0 s.
The survivors lose power 5.01 s after the outage began, so the first check had passed by then, while node 1 still led, and gave no waiver. The check after the power loss then rejects the same wait.
`known_issue_wait_when_zone_is_lost_before_returning_voter_is_ready` shows the wait. The first check should require a commit during the outage.
