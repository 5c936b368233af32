# Five seeds fail a check of availability (one is open)

**Found by** the simulator, at `9bf18dd`. The diagnoses come from its traces. For the open one, no fix was attempted, and only the tests named below exist.
To reproduce one, build that commit and run `RUST_LOG=trace zonemeta-simulator --seeds N --trace`.

## 36865 and 35292: clients (fixed)

See [the stuck leader](stuck-leader-with-suspect-followers.md) and [the wait for tokens](redirected-calls-wait-for-tokens.md).

## 90259: the only arbiter is lost for good

Node 5 chooses node 4 as the only arbiter of its links to nodes 2 and 3. Node 4 is lost at 6.05 s, and is decommissioned while it is down. Node 5 sends it `Revoke` for ever, so moves to node 5 never finish.
This is the [remaining wait for a removed arbiter](decommission-removes-needed-arbiter.md), which `known_issue_block_link_whose_only_arbiter_was_removed_while_it_was_down` shows.
Here node 5 has no replica yet, so no replica of those shards names the arbiter in `awaited_nodes`.

The first `Hold` requests leave 1 and 2 s after the loss. A candidate's answer counts for 3 s, so requiring a more recent one could narrow the window, but not close it.

## 44742 and 41816 (fixed)

Seed 44742 [retired standbys beside a lossy voter](standbys-leave-beside-lossy-voter.md). Seed 41816 was [an error of the check](simulator-accepts-service-without-commit.md).
