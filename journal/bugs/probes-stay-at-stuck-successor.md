# Under steady load, every probe went to a successor with a stuck worker

**Found by** the simulator, with seed 22620 at `14c4605`.

**Symptom.** A shard's leader failed. One worker of the next voter in the client's map was stuck, and the third voter led with its standbys. The client never asked that voter, and its writes timed out after 10 s.

**Cause.** The stuck node answered pings, so it was not suspect. A call that it left unanswered chose the next voter, but only for its own next copy. While a shard has no known leader, only one call probes, and the end of
its attempt passes that role to the newest call, which started at the stuck node again.

Likewise, calls of a single attempt never left a stuck leader.

**Fix.** That choice also becomes the shard's presumed leader. A wrong one costs a redirect. Immediate retries change it only during a search, so that an overload opens no further connections.

**First attempt.** Passing the choice to the search's next probe. That fixed the seed, but not the calls of a single attempt.

**Cost.** After a request that takes longer than its attempt on an otherwise idle shard, other calls can take one redirect.

**Tests.** `leave_stuck_successor_while_new_calls_keep_arriving` and `leave_stuck_leader_with_single_attempts`.

## Short timeouts

A call left a node only after 250 ms without its own answer, so a client whose calls all ended sooner stayed. The route now keeps the send time of the first copy that timed out, until a success or that node's next rejection,
and the 250 ms count from then. The node must still have answered a later request. Immediate retries, and calls behind a congested window, count only their own copy, so that they open no further connections.

**Cost.** If all calls of a shard time out at a leader that is only slow, they take a redirect at most every 250 ms.

**Tests.** `leave_stuck_successor_with_short_timeouts` was the expected failure. Also `stay_at_leader_that_rejects_calls_between_short_timeouts`.

## A shard that the client's map lacks

**Found by** the simulator, with seed 3387 at `6b71ec0`. A call that names a shard by its ID, as `admin verify` does, goes to any node if the map lacks that shard. It never left a node with a stuck worker, because
the choice of another node needed the shard's own route. It now uses the route for any node. The test is `leave_stuck_node_for_shard_that_the_map_lacks`.

**Wrong guess.** That the pings to that node had used up the retry budget.
