# Former voters served a recovered shard

This describes release 0.3.0. [Fences on two whole zones](../recovery-fences.md) have since replaced its waits and clocks.

**Found by** the model that built `admin recover`, which documented three cases. An independent model-run test of faults added the
fourth: the fence measures a node's absence with a clock, and a hypervisor's pause stops that clock.

Below, `a` and `b` are the former voters in zones A and B, and `c` is the survivor. An *informed* node knows of the recovery. A
recovery needs a running node in a second zone, so some node `d` in zone A or B is informed.

| Case | Result |
|---|---|
| 1. The recovered replicas fail before they have reached the controller, whose map then vouches for `a` and `b` | Fixed |
| 2. `a` and `b` were only cut off, and kept hearing each other | Ends sooner. No fix is possible |
| 3. `c` failed first, and `a` and `b` restart with their arbiters but hear no informed node | The same |
| 4. `a` and `b` resume from a pause that stopped their clocks | The same |

## Fixes

**Case 1.** A recovered shard now serves only after [the controller has committed its descriptor](recover-revives-deleted-bucket.md).
A map that vouches for `a` and `b` therefore proves that the recovered shard has answered nothing.

**Cases 2 to 4** ended only when a peer returned, or when the controller sent its map. In case 4, with `c` down, no peer returns, and
if `a` and `b` were also a quorum of the former controller, they served for good beside reachable informed nodes. Now a node with a
peer that is down asks one other node every second, among its peers and two nodes of each zone. That needs no detected absence.
In case 4 the former voters are erased within the failure timeout and one cycle of those questions. If `c` runs, it answers their first
message with their removal, as before.

The cost is one small exchange a second from each node that has a dead peer. The first version asked every 100 ms. In
`keep_serving_when_machines_run_out_of_packets`, that lowered the share of successful operations from 90% to 85%.

## Why the rest cannot be fixed

Each case has two executions in which `a` and `b` have the same disks, read the same clocks and receive the same messages. They must
serve in the first, and must not in the second.

| Case | They must serve | They must not |
|---|---|---|
| 2 | Zone C fails, and `d` fails 30 s later. This is the second failure that the guarantees cover | The network cuts zone C off, and `d` 30 s later. The operator recovers the shard onto `c` and `d` |
| 3 | As in case 2, and then `a`, `b` and their arbiters lose power and return | As in case 2, but the recovery happens while they have no power |
| 4 | Zone C is down. For one round trip between `a` and `b` no other message reaches them, as between any two heartbeats. A get arrives at its start | Just before the get arrives, both machines are paused. Zone C returns, the operator recovers the shard and writes to it, and they resume |

The recovering side cannot tell either: a node that is cut off or paused is as silent as one that is destroyed, and the command
exists for destroyed ones. Only the operator knows, so step 1 of the procedure is to stop or wipe the lost nodes. That excludes cases
2 and 4, and wiping either node excludes all three.

| Attempt | Why it fails |
|---|---|
| Confirm every answer by a round | `a` and `b` confirm each other. Every answer has such a round now, and the tests below still fail |
| Detect the pause from the peers' clocks or support epochs | The evidence arrives with a heartbeat, and the get can arrive first |
| Let each round wait for every voter that seems live | `c` may have been down before the pause, and the wait ends by a timeout. Every answer would take as long as the slowest voter |
| Let each round include a third node, or the controller | It can be paused or cut off with them, and its failure would stop the shard |
| Recover only after a former voter has answered with a new disk | Once both machines are destroyed, only another machine with the same ID can answer. It can do so while the original is cut off, too |
| Serve only with a majority of all nodes, and recover only with one | One zone has no majority, so the loss of two could not be recovered. Replacements under the same IDs would count on both sides |

Only the first was run.

## Tests

In `crates/node/tests/scenarios/quorum_recovery.rs`:

| Case | Test |
|---|---|
| 1 | `serve_nothing_until_controller_has_recorded_recovery` |
| 2 | `known_issue_former_voters_serve_while_cut_off_together`, expected to fail |
| 3 | `known_issue_former_voters_serve_after_restart_with_only_their_arbiters`, expected to fail |
| 4 | `erase_former_voters_that_noticed_no_absence_and_have_no_informed_peer`; `known_issue_former_voters_serve_just_after_pause_that_stopped_their_clocks`, expected to fail |
