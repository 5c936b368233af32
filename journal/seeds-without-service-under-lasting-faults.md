# Seeds without service for 10 s under lasting faults

**Found by** the simulator, among seeds 0 to 9,999 at `1402eba`. Any change to the code alters what a seed does, so each cause has a scripted test.

| Seed | Cause |
|---|---|
| 4133 | [A leader dropped the requests that a stalled follower relayed](relay-from-stalled-follower.md) |
| 5609 | [Commits waited for a lossy voter](commits-wait-for-lossy-voter.md) |
| 7203 | An arbiter whose disk hung still answered queries, so it was not replaced. It fell silent when the restart of a voter changed its stored state, and that voter's survey needed it |

**Wrong guess.** That 7203 was a listed wait after a promotion.
