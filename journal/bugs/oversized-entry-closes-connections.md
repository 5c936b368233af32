# An entry above the frame limit stopped its shard and closed peer connections

**Found by** an independent model-run test, with a split beside 30,000 buckets.

**Cause.** Nothing checked a proposal's size. The leader appended an entry of 10 MB, which no follower accepts, and each repetition closed the connection with the frames of all other shards.

**Fix.** The replica refuses a proposal above 7.5 MiB before it appends anything. The state machine has already assumed that proposal, so the service restarts from the applied state.
A sender drops any other oversized frame and keeps its connection. This is only a guard: each state machine must still divide its own work.

**Test.** `refuse_oversized_proposal_and_keep_serving`.

**Cost.** The writes that are pending in the shard get `outcome_unknown`. An oversized entry that an earlier release has appended is still not replicated.
