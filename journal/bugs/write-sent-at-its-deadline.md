# A rejected write ended as `outcome_unknown`

**Found by** the rerun of an independent model-run test of the limits: 15 of 40,000 deletes of one key's versions still got `outcome_unknown`
after [the key's queue was bounded](hot-key-overload.md).

**Cause.** The client sent a retry whenever its backoff ended before the timeout, even by a millisecond. The answer then came too late, and a
write that had only been rejected became ambiguous.

**Fix.** A mutation of which no copy can have been executed is not sent in the last 100 ms plus two round trips of its timeout, or in the last
eighth if that is shorter. It ends with its latest rejection. The same check covers a first copy that has waited for the window, a connection or a leader,
and calls to proxies. Immediate retries are exempt.

**Result.** 12,235 successes, 27,765 `retry_later` and no `outcome_unknown`, in one run.

**Cost.** Such a write might have succeeded in its last moments.

**Test.** `report_retry_later_for_a_write_that_is_rejected_until_its_timeout`, which failed before.
