# Six scenarios depended on the phase of the heartbeats

With `admin bootstrap`, the harness starts its nodes in other steps than before, and six scenarios failed. A temporary patch that paused each node for 50 to 99 ms after its start gave 12 further phases. Five of the scenarios failed in 8 to 12 of them, so they had passed by coincidence. The suspected changes to splits, fences and standbys played no part.

## A node transferred before its peers could report the same fault

When every link became lossy or slow, the first node to notice ranked its peers by heartbeats from before the fault. Now a lossy or congested leader makes an optional transfer only to a peer that has echoed a heartbeat from some time after the local detection. The echo accounts for the round trip.

| Delay | Failed phases of 12: all frames delayed | Every link lossy | One node lossy |
|---|---|---|---|
| No rule | 8 | 12 | 10 |
| 100 ms | 0 | 12 | 11 |
| 200 ms | 0 | 10 | 10 |
| 500 ms (chosen) | 0 | 0 | 0 |

The cost: a congested node keeps its leaders for 0.5 s and a round trip longer. A lossy node loses nearly all of them by election, once its support ends. Before, it transferred a few per worker first. Neither was measured on real processes.

## Two followers replaced a leader that had already returned

A jump of the round trip makes all peers fail and return, up to a heartbeat interval apart. Two followers that saw each other first completed a pre-vote before the leader's next message arrived. Now a candidate ignores pre-vote responses for one campaign timeout after the leader's process has returned. A restarted process does not count. Ignoring a message is safe, like its loss.

A first attempt measured from `healthy_since`. The jump also marks the leader as congested for a moment, which clears that time.

## A voter campaigned against the candidate that it had just voted for

A new child had no campaign timer until its first tick, so a change of the view in between started a pre-vote. A vote request now starts the timer.

That scenario was wrong too: it subtracted up to 39 steps from the duration of a transfer, which depends on the time until the next tick. The drain now starts directly after a tick. The offsets and assertions are unchanged.
