# Dating changes with a voter down, or after a pause

**Problem.** Two cases dated a change early, so that it could expire early, or appear in a restore to an earlier time.

1. In seed 48884, one voter was down and another's clock was 18 days behind. A new leader of an idle shard started its commit clock at the earlier of the two.
2. After [a pause of all voters](bugs/paused-leader-dates-record-early.md), the leader extrapolated its peers' clocks with a monotonic clock that had stopped.

Each had been listed as unfixable, because two clocks do not show which one is wrong. That is true, but the leader knows more than two, and it can wait.

## Options for two clocks

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Take the later clock | One clock that is ahead expires the whole log, and the commit clock needs twice the error to recover |
| Let the request ID decide | A caller can share its zone's wrong clock, with the same result. An expiry has no request |
| Ask another node | With a zone down, it is in the zone of one of the two. A wrong time server then wins by two to one |
| Always wait | A zone's loss changes leaders, so one wrong clock would stop every feed's writes at that moment |
| **The absent voter's last heartbeat, then the request ID within five minutes, then wait** | The wait needs a zone down, a restart of the leader since, and a clock that is over five minutes behind |

The old sample only selects one of the two live clocks, so its drift during a long outage does not enter a date. It does not narrow the bounds by which request IDs, garbage and records expire.
A request can advance the commit clock by five minutes beyond the earlier clock, so the log is now trimmed by the lower of the commit clock and the median.
Expiries wait while the two clocks differ by over 10 s, since nothing else bounds their dates.

## A pause

A stopped monotonic clock shows as a forward step of the wall clock against it. So does a wrong step of the wall clock, and the next heartbeats tell them apart.
Each sample has the time of the heartbeat that it echoes. One from before the latest step is outdated, also if it waited in a socket during the pause. A worker compares its own reading too, because it can run before the liveness thread.
Writes get `retry_later` while a sample is outdated. The threshold of 250 ms is below the second that expiry waits anyway.

If both clocks of all voters stop and nothing corrects them, the median itself is wrong. And a leader can always pause between dating a change and committing it, so no design can promise more than a date within the call.

**Tests.** `dates::` in the node's scenarios, and `date_no_change_before_its_request_if_two_clocks_disagree`.
