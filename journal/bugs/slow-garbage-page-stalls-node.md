# One slow `list_garbage` never returned, and took the read pool

**Found by** an independent model-run test of the limits. A page for a key with 1,200 versions of 10,000 locations takes about 10 s. One call failed
after 60 s, and another bucket's listings failed for over 90 s.

**Cause.** The client sent another copy each second, and abandoned all but the latest four, so it discarded the only answer that could arrive in time.
The node ran every copy, on all its read threads, and batched short reads behind them.

**Fix.**

- A node answers every request, so the client sends no second copy on a connection that has an unanswered one. `RetryPolicy::Immediate` is unchanged.
- Every request's read stops after 2 MiB of rows. The worker then repeats it in a batch of its own, with at most two per flow, three per bucket and
  four in all. The others wait in a bounded queue with deadlines. While a shard has four such reads, its limit is 128 KiB, so a burst wastes little.

**Rejected.** A list of the slow kinds of request. Every import would be on it, because a key's history is unknown until it is read. Measuring covers
`FilterGarbage`, imports, emptiness checks and large listings alike. Cancelling a running read at its timeout was rejected too: released clients
send 1 s as that timeout, and accept a later answer.

**Result.** In two runs on a busy machine, the page arrived and no listing of the other bucket failed. The call took 35 and 51 s, or 2.6 times as long
as one scan; [relayed copies](#relayed-copies) caused that.

**Elsewhere.** Short reads have no deadline in the pool's queue. Each is now bounded, and admission keeps that queue near 50 ms.

**Cost.** A long read repeats its first 2 MiB, and long reads get half of the threads.

**Tests.** `run_few_long_reads_at_once_and_reject_the_rest_before_their_timeout`,
`wait_for_a_slow_answer_of_a_responsive_leader_without_repeating_the_request`.

## Relayed copies

**Cause.** A trace of the client showed it. A node with fewer than three unanswered requests got no ping, so the leader became suspect 350 ms into the scan, and stayed so:
the unanswered copy counted as its probe. The followers then relayed a copy every second or two. One ran beside the original for 52 s, where a scan alone took 27 s, and the others filled the queue.

**Fix.** A node that owes the answer to a scan or a query gets pings, like a proxy. If it misses one, such a read is relayed only 750 ms after the suspicion began.

**Result.** On a busy machine, the call took 23.7 s where one scan took 22.3 s, and 26.2 s against 18.6 s in another run.

**Rejected.** Joining equal reads on the node: a later read may not use an earlier snapshot.

**Cost.** A ping every 100 ms during a slow read. A scan for a leader that only its client cannot reach is relayed about 250 ms later. A leader that answers no ping for a second still gets a second copy.

**Test.** `relay_a_slow_scan_only_once_its_leader_stops_answering_pings`.
