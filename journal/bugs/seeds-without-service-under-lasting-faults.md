# Seeds without service for 10 s under lasting faults

**Found by** the simulator, among seeds 0 to 39,999 at `1402eba`. Any change to the code alters what a seed does, so each cause has a scripted test.

| Seed | Cause |
|---|---|
| 4133 | [A leader dropped the requests that a stalled follower relayed](relay-from-stalled-follower.md) |
| 5609 | [Commits waited for a lossy voter](commits-wait-for-lossy-voter.md) |
| 7203 | [An arbiter whose disk hung was not replaced](hung-arbiter-is-not-replaced.md) |
| 19489 | [A call waited for a relaying follower whose worker was stuck](relaying-follower-with-stuck-worker.md) |
| 21818, 28034 | [A lossy leader removed its standbys](lossy-leader-removes-standbys.md) |
| 28081 | Probably [a stale map whose voters all answer](single-attempts-keep-stale-map.md): the shard served, and its three former voters were cut off |

**Wrong guess.** That 7203 was a listed wait after a promotion.

At `859b08b`, seed 1407 was the stale map too: for 10 s the client asked only the three former voters. Seed 73 was a zone of three nodes whose engines accepted no write, which `f752f7b` addresses.
