# In Go, another call's timeout ended a bucket change

**Found by** an independent model-run test of the clients. The bug is older than [one choice of endpoint](../one-endpoint-choice.md).

**Symptom.** One goroutine created buckets while all nodes were paused twice for 1.5 s and twice for 3 s. Alone, every call succeeded. Beside a goroutine with gets, 2 ended with `outcome_unknown`, and 6 if the gets had deadlines of 0.3 s.

**Cause.** An attempt that expired on a silent connection closed it, which ended all attempts. A bucket change cannot be repeated, so it is meant to wait for its whole timeout.

**Fix.** A silent connection takes no new attempt, and fails those that can be repeated or were not sent. It closes after the others. The same runs then had no `outcome_unknown`.

**Cost.** If the server is lost, such a change learns that only at its timeout, as it does without other calls.

**Elsewhere.** Python gives each bucket change its own connection.

**Tests.** `TestKeepABucketChangeWaitingWhenAnotherCallTimesOut`, which fails without the fix.
