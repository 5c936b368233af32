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

## A pause of both clocks

A model that did not write the code found that the fix assumed a guest agent, as the simulator does. A hypervisor can also stop the wall clock, and nothing then shows a step.
With one voter down, the leader keeps its term. It extrapolated the absent voter's clock with the monotonic clock that had stopped, so that clock agreed with its own, and won the tie.
After a pause of 20 s, every change was dated 20 s early, until the wall clock was corrected.

| Option | Result |
|---|---|
| Never let the absent clock confirm a leader's clock that is the earlier | With a zone down, callers that share a peer's wrong clock would date changes up to five minutes ahead |
| Treat a forward step of a peer's wall clock as a pause | Heartbeats that waited in the socket advance it by only 50 ms each, and a wrong step would count too |
| **Compare the peer's monotonic clock with the local one, since the last echo** | No delay and no step of a wall clock looks like a pause. Each echo counts once, or the drift of a peer that hears nothing would reject writes for good |

A peer that has restarted has no such echo, and one that paused too shows only the correction of its wall clock. So the absent clock confirms a leader's earlier clock only if the peer has neither restarted nor stepped since that sample.

In seed 193, the leader's wall clock stepped back 2 ms before a shorter pause, so the net step was negative. A step in either direction now outdates the samples.

Until the first heartbeat, a request from the pause looks like one from a caller whose clock is ahead. Dating it by its ID would let any caller move the shard's dates by five minutes.
Letting each such write wait for a heartbeat would cost a caller with a wrong clock 200 ms per write. So only a *new* lead waits, and the leader then measures it against the new samples.
After a real pause that gives 0, so the next pause waits too. A caller that is ahead pays one retry per shard, leader and hour. An error now needs both the stopped clocks and such a caller, and is at most that caller's own.
The first version rejected writes when the round trip jumped, because the peers' clocks then seem to lag. The leader's own clock now counts within the age of the samples.

## Real processes

Three nodes took about 60 HTTP puts a second, into buckets with a feed, with and without a rule of 4 s. One node's wall clock stepped by 3 s, a minute or a day in either direction, before and during another's outage.
An uncommitted patch added the offset, because the nodes read their clocks without libc, where libfaketime would act.

With three nodes, and with a clock that was wrong before the outage, every date was within 10 ms of its call. Nothing expired early in any run. But a node with one peer kept its last correction of request IDs:

| During the outage | Effect at that node |
|---|---|
| Its wrong clock was corrected, as the runbook says | It rejected every write until the third node returned |
| Its clock stepped | Its request IDs confirmed the wrong clock, so changes were dated a minute early or late, and a step of a day rejected every write |

It now keeps the last median against its monotonic clock, and breaks a tie with that. In one run of each case, a step then failed at most one put, and no put had a `committed_at` outside its call.
A leader whose clock steps forward during the outage still gives a bucket without rules that time as `modified_at`, and expiry waits while the two clocks disagree.

## Tests

`dates::` in the node's scenarios, and `date_no_change_before_its_request_if_two_clocks_disagree`.
