# Under steady load, every probe went to a successor with a stuck worker

**Found by** the simulator, with seed 22620 at `14c4605`.

**Symptom.** A shard's leader failed. One worker of the next voter in the client's map was stuck, and the third voter led with its standbys. The client never asked that voter, and its writes timed out after 10 s.

**Cause.** The stuck node answered pings, so it was not suspect. A call that it left unanswered chose the next voter, but only for its own next copy. While a shard has no known leader, only one call probes, and the end of
its attempt passes that role to the newest call, which started at the stuck node again.

**Fix.** A call whose attempt ends during a search passes its choice to the search's next probe.

**Limit.** A call leaves a node only after 250 ms without its answer, so a client whose calls all end sooner does not.

**Cost.** None.

**Test.** `leave_stuck_successor_while_new_calls_keep_arriving`. Without the fix, it asks only the stuck node, also if it runs for 9 s. The seed passes with the fix enabled from its last fault on.
