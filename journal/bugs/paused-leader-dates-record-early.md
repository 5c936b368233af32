# A leader dated a record early after a pause of its machine

**Found by** the simulator, in seeds 14983 and 15444 at `08e8b2b7`.

**Symptom.** In a bucket with lifecycle rules, a put got a `modified_at` 2 s and 5 s before its request. The record could have expired that much early.

**Cause.** All voters were paused with their monotonic clocks, so the leader kept its term. It estimates a peer's wall clock from its own monotonic clock and the last heartbeat.
It evaluated the put before the next heartbeats, when both estimates and the lifecycle clock lagged by the pause, and outvoted its correct wall clock.

**Fix.** A write is dated no earlier than the lower of its request ID's time and the leader's wall clock. One wrong clock still has no effect, and a later date expires nothing early.

**Limit.** By reading, the error remains until the next heartbeats for a request ID from before the pause, for a leader whose wall clock is behind too, and for the marker of an expiry, which has no request.

**Test.** `date_record_after_stop_of_monotonic_clock_by_request_and_wall_clock`.
