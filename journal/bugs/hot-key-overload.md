# An overloaded key answered `outcome_unknown`

**Found by** an independent model-run test of the limits, with two triggers. 3,000 callers who put parts of one upload got only `outcome_unknown`
after 6 s. Ten who deleted one key's 40,000 versions got over 20,000 of them. A lone put afterwards took 15 to 24 s.

**Cause.** Such a write commits once per round trip and key. The key's queue had no bound and no deadline, so the leader executed requests whose
callers had timed out, and the client added a copy of each every second.

**Fix.** A key queues at most 2,048 requests. The node rejects one that still waits after three quarters of its timeout, or after 10 s, and does
the same while a new leader loads its bucket table. The client sends a leader [one copy](slow-garbage-page-stalls-node.md), with the call's whole remaining time.

**Rejected.** The timeout of one attempt, which requests used to carry, as the deadline. A batch of 1,000 deletes of one key's versions needs
1,000 round trips, and most of it would have been rejected although it fits in the caller's 5 s.

**Result,** one run each on a busy machine: 2,622 successes, 4,310 `retry_later` and no `outcome_unknown` from 10 to 20 s; and 10,556, 29,429 and 15.
Those 15 had [another cause](write-sent-at-its-deadline.md). The lone put took under 0.1 s.

**Elsewhere.** The one request per key that waits for its own read or for the previous commit has no deadline. It waits for no other request of the key.

**Cost.** A write with a timeout of 100 ms or less is rejected at once if its key is blocked, or its leader is loading.

**Test.** `reject_the_excess_of_a_hot_key_before_its_timeout_and_never_execute_it`.
