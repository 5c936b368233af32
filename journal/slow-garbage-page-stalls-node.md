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
as one scan; that factor was not traced.

**Elsewhere.** Short reads have no deadline in the pool's queue. Each is now bounded, and admission keeps that queue near 50 ms.

**Cost.** A long read repeats its first 2 MiB, and long reads get half of the threads.

**Tests.** `run_few_long_reads_at_once_and_reject_the_rest_before_their_timeout`,
`wait_for_a_slow_answer_of_a_responsive_leader_without_repeating_the_request`.
