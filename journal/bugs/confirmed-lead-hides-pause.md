# One caller's wrong clock let a paused leader date writes early

**Found by** an independent model-run test of the documented assumptions. After puts with IDs 60 s ahead and a pause of 8 s that stopped both clocks, puts were dated up to 7.7 s before their call.

**Cause.** A confirmed lead admitted every caller's writes for an hour without new heartbeats.

**Fix.** Nothing is confirmed any more. Each write whose ID is over 0.5 s ahead waits in the shard until the peers have read their clocks again.

**Rejected.** Answering `retry_later` each time, as for the first write before: the client's retry budget would then fail most writes of such a caller.

**Cost.** Up to 200 ms per write, for callers whose clock is over 0.5 s ahead of the median.

**Tests.** `date_write_correctly_before_the_first_heartbeat_after_a_pause_of_both_clocks` and `reject_no_write_of_a_caller_whose_clock_is_ahead`.
