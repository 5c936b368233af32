# With syncs of 700 ms, a graceful stop times out writes

**Open.** A lead from an independent model-run test. With such syncs on the two remaining nodes of three, 16 of 18,000 operations exceeded a timeout of 5 s
after SIGTERM. The history had no violation, and all shards were writable after 6.5 s.

**Cause.** A write that arrives as a transfer starts waits for four durable steps in sequence. On a busy log, each waits for the sync in progress and then for its own.
A scenario test gave:

| Step | Ends after |
|---|---|
| The writes in progress commit | 1.4 s |
| The votes are synced | 2.8 s |
| The new leader's first entry commits, and then the write | 5.5 s |

**Why it remains.** The votes and the write must be durable, and a leader cannot evaluate a write before it has committed in its term. Those three steps take 4.2 s here, and
exceed any fixed timeout on a slightly slower disk. Skipping the first would leave the writes in progress to a retry, and a target that lacks an entry loses the election.
An order that does not wait for the commit would save only a round trip, because a vote request waits for the sync of the log that it describes (safety rule 5).
Evaluating writes before the first commit would save 1.4 s, but gives up rule 6, on which membership changes and tails rely too.
No change was built. In the test, the longest write took eight syncs.

**Test.** `known_issue_exceed_default_timeout_during_drain_when_every_sync_takes_700_ms`.
