# Five seeds fail a check of availability (open)

**Found by** the simulator, at `9bf18dd`. The diagnoses come from its traces. No fix was attempted, and only the tests named below exist.
To reproduce one, build that commit and run `RUST_LOG=trace zonemeta-simulator --seeds N --trace`.

## 36865: a client stays at a node whose worker is paused

Node 2's worker pauses at 106.4 s, and the node still answers pings. Shard 5 has a new leader at 108.4 s. The client sends a verification and three puts for that shard to node 2,
and in 10 s sends the verification to no other node. Its call for shard 7, which node 2 also led, moves on after 1 s. The voters of shard 5 had been nodes 2, 4 and 6,
of which 4 was paused and 6 cut off. A cached route with those three, which nothing refreshes while node 2 answers pings, would explain it. That is not confirmed.

## 35292: a client repeats its calls too slowly after restarts

Four nodes restart at 108.9 s. Shard 4 has a leader at 109.8 s, and serves other requests. Twelve puts are each sent several times in the first 0.3 s.
The client's verifications then leave at falling rates, about one per second from 114 s, and the last calls pass their deadline of 10 s.
That fits an exhausted retry budget, whose state the trace does not show.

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
The survivors lose power 5.01 s after the outage began, so the first check passed at once, while node 1 still led, and gave no waiver. The check after the power loss then rejects the same wait.
`known_issue_wait_when_zone_is_lost_before_returning_voter_is_ready` shows the wait. The first check should require a commit during the outage.
