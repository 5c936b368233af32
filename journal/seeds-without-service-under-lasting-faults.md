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

## A listed wait that the simulator does not recognize (open)

In seed 31693, a graceful stop reached its deadline in the instant in which a zone was lost. Its restart is the first of the [listed waits](../docs/guarantees.md#when-a-shard-waits). The simulator lists the
exposed nodes before it runs the events of that instant, so it forbids the wait. The check was not changed.
