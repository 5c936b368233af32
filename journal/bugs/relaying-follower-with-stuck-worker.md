# A call waits for a relaying follower whose worker is stuck

**Found by** the simulator, with seed 19489 at `1402eba`.

**Symptom.** One worker of a follower stopped. A client's writes to a shard with a healthy leader timed out after 10 s.

**Cause.** An old report of congestion made the client relay those calls through that follower. A call kept its relaying member until that was suspect, and the node's other worker answered
every ping. The rule that leaves a node which answers only later requests covered the route's leader alone.

**Fix.** That rule also passes the relay to the next member.

**Cost.** A relayed call that is unanswered for 1 s can send a further copy, within the retry budget.

**Test.** `leave_relaying_follower_that_answers_only_later_requests`.
