# After restarts, redirected calls waited for tokens until their deadline

**Found by** the simulator, with seed 35292 at `9bf18dd`.

**Symptom.** Four nodes restarted, and every shard had a leader 1 s later. A client's new calls succeeded, but several that had begun during the elections timed out after 10 s.

**Causes.** The elections had used up the retry budget, and 23 calls waited for a token.

1. A success releases the calls that wait in the shard's search. These were in their backoff at that moment, so they kept waiting, and kept the follower that their last redirect had chosen.
   Each spent its token on another redirect, and then queued again.
2. The budget's capacity follows the window, which shrank for lack of use. That took tokens faster than the refill and the successes returned them.

**Fix.** A call whose hop predates a success on its route, or whose chosen node has left the route, goes to the presumed leader without waiting for a token, like the calls of a search.
A shrinking window leaves one token in the budget, unless it is congested. With either change applied only from the restarts on, the seed passes.

**Cost.** One more copy per redirected call can overdraw the budget. That needs a success or a new route after the redirect. Retries after a rejection or a timeout still need a token.

**Tests.** `resume_redirected_calls_without_tokens_once_leader_serves_their_shard` and `keep_returned_token_while_open_window_shrinks`.
`refresh_map_when_every_member_answers_without_leader` covers the node that has left the route.
