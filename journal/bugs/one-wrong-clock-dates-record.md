# One wrong clock dated records during an outage

**Found by** the promise check, for buckets with rules, and an independent model-run test for all buckets: after one clock stepped by a year during another voter's outage, 51 of 100 records had that `modified_at`.

**Cause.** Of two clocks that disagreed, a bucket with rules took the later, and any other the leader's own. The check had been changed to accept the first, and avoided the second.

**Fix.** Every bucket follows the rule of `committed_at`: the absent voter's clock decides, or else the request ID between the two. An earlier clock that the shard time has passed is wrong, which also lets writes continue where they used to wait. The check has no exemption, and steps clocks forward during an outage.

**First attempt.** A request over five minutes ahead of the earlier clock got `retry_later` in every bucket, as with a feed. That stopped all writes after a long outage in which one clock had stood still, although the caller and the other voter agree.

**Cost.** A caller that shares a voter's wrong clock outvotes the right one. In a bucket with rules it can now also date a record early, by at most the shard's downtime or pause: the leader cannot tell that from one clock that is ahead. [The record does not expire early](early-date-expires-record.md).

**Tests.** `date_write_correctly_if_one_clock_is_wrong_before_or_during_an_outage` and `date_write_by_the_later_clock_if_the_shard_time_has_passed_the_earlier`.
