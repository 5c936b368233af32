# A rate-limited node keeps its leaders

**Found by** the promise check's `congest_network`, and reproduced by an independent model-run test of faults. [Two earlier fixes](../congested-nodes.md#a-policed-node-unsolved) had failed.

**Symptom.** Behind a limit of 200 kB/s that passed heartbeats, four of 12 shards were unwritable for all 30 s.

## Causes

There were two, which may be why neither earlier attempt helped by itself.

1. Heartbeats are small and pass. Frames also keep arriving, only later and later, so no detector fired.
2. The node answers a client's backlog one by one. Each answer ended its silence, although the call had long been abandoned. With only the first cause fixed, a limit of 500 kB/s moved the leaders after 9 s, and the client
   kept sending to the node for the remaining 19 s. The original reproduction did not show that.

## Fix

1. Each 375 ms for which a [probe](worker-without-connection.md) is unanswered counts as one gap in the link's heartbeats. The rules for loss do the rest: a node is lossy if most of its links are, peers without loss elect other
   leaders, and delay everywhere moves none. Withholding support is always safe.
2. A client ignores the answer to an abandoned request once other nodes have answered requests that were sent 1 s later. The node then becomes suspect like a silent one.

## Results

The longest time without a write to a shard, with 30 s of overload through node 1 and a timeout of 2 s:

| Limit on node 3 | First fix | Both |
|---|---|---|
| 50 and 200 kB/s, incoming | 4.6 and 4.9 s | |
| 200 kB/s, outgoing | 2.6 s | |
| 350 and 700 kB/s, incoming | | 5.9 and 4.9 s |
| 500 kB/s, incoming | 27.6 s in three runs | 8.9 s. With another cluster on the same four cores: **11.5**, 5.8 and 5.2 s |

`congest_network` had no `availability` violation on three or nine nodes (two rounds each), and every shard was written within 4.4 s.

## What remains

A limit just below the load builds its queue slowly. Clients with a short timeout then fail for several seconds before probes are 1.5 s late. That is the likely cause of the 11.5 s; that run has no debug log. A lower threshold was not tried:
below the 1.5 s after which a worker counts as hung, a pause of the peers would make a healthy node lossy.

## Wrong guesses

- The peak delay expired after 3.2 s although the delay lasted, so the node regained support for half a second at a time.
- The first test delayed frames by 2.5 s, and passed without the fix, because 2 s without any frame already counted as a failure.

## Cost

The probes, from cluster version 6.

## Tests

`move_leaders_from_node_whose_frames_are_delayed` and `leave_node_that_answers_only_abandoned_requests` fail without the fixes. `move_no_leader_while_all_frames_are_delayed` checks the other side.
